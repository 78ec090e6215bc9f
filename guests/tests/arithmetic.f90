! Input: "OPERATION LEFT RIGHT". Prints the result.
program arithmetic
    implicit none
    interface
        integer function convert_to_char(code) bind(c)
            integer, value :: code
        end function
        integer function widen_char(byte) bind(c)
            character, value :: byte
        end function
    end interface
    character(32) :: name
    character :: byte
    real(8) :: left
    integer :: right
    read (*, *) name, left, right
    select case (name)
    case ('divide'); print '(i0)', int(left)/right
    case ('remainder'); print '(i0)', mod(int(left), right)
    case ('int'); print '(i0)', int(left)
    case ('long'); print '(i0)', int(real(left), 8)
    case ('floor'); print '(i0)', floor(left)
    case ('nint'); print '(i0)', nint(left)
    case ('max'); print '(f0.1)', max(left, real(right, 8))
    case ('min'); print '(f0.1)', min(real(right), real(left))
    case ('sign'); print '(f0.1)', sign(2d0, left/right)
    case ('divide_wide'); print '(i0)', int(left, 16)**4/right
    case ('merge'); print '(f0.1)', sum(merge(1d0, max([left, 2d0], 0d0), isnan([left, 2d0])))
    case ('char'); print '(i0)', convert_to_char(right)
    case ('character'); byte = char(right); print '(i0)', widen_char(byte)
    end select
end program
