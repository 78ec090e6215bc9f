! The Fortran idioms of file_idioms.cpp. A statement has iostat only if libgfortran would not set it.
subroutine read_in_fortran(idiom, values) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  character(c_char) :: idiom(16)
  real(c_float) :: values(3000)
  character(16) :: name
  integer :: record, status
  name = transfer(idiom, name)
  select case (name)
  case ('stream')
    open (10, file='data', access='stream', status='old', action='read')
    read (10) values
  case ('direct')
    open (10, file='data', access='direct', recl=12000, status='old', action='read')
    read (10, rec=1, iostat=status) values
  case ('direct_reversed')
    open (10, file='data', access='direct', recl=4000, status='old', action='read')
    do record = 3, 1, -1
      read (10, rec=record, iostat=status) values(1000*record - 999:1000*record)
    end do
  case ('direct_formatted')
    open (10, file='data', access='direct', form='formatted', recl=4000, status='old', action='read')
    do record = 3, 1, -1
      read (10, '(1000a4)', rec=record, iostat=status) values(1000*record - 999:1000*record)
    end do
  case ('direct_partial')
    open (10, file='data', access='direct', recl=8192, status='old', action='read')
    read (10, rec=2, iostat=status) values(2049:)
    read (10, rec=1, iostat=status) values(:2048)
  case ('direct_items')
    open (10, file='data', access='direct', recl=2**20, status='old', action='read')
    read (10, rec=1, iostat=status) values(3000:1:-1)
  case ('direct_scratch')
    open (10, file='data', access='stream', status='old', action='read')
    read (10) values
    open (11, status='scratch', access='direct', recl=12000)
    do record = 1, 30
      write (11, rec=record) values
      read (11, rec=record) values
    end do
  case ('print')
    open (10, file='data', access='stream', status='old', action='read')
    read (10) values
    write (name, '(f8.2)') values(1)
    values = 0
  end select
end subroutine
