! Input: an index. Prints that element of the data file, which get_element.c loads.
program mapped_data
    use iso_c_binding
    implicit none
    interface
        type(c_ptr) function map_file(address, length, protection, flags, descriptor, offset) bind(c, name='mmap')
            import
            integer(c_long), value :: address, length, offset
            integer(c_int), value :: protection, flags, descriptor
        end function
        real(c_double) function get_element(elements, index) bind(c)
            import
            type(c_ptr), value :: elements
            integer(c_long), value :: index
        end function
    end interface
    integer(c_int), parameter :: prot_read = 1, map_private = 2
    integer(c_long) :: index
    read (*, *) index
    open (10, file='data', action='read')
    print '(f0.1)', get_element(map_file(0_8, 8000_8, prot_read, map_private, fnum(10), 0_8), index)
end program
