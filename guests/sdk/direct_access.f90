! libgfortran accepts a direct-access record that the end of its file cuts short, and sets no iostat. This wrapper of
! the read statement then reads at the end, which has no effect on Linux, and fails the job if the file may be truncated.
subroutine start_read(statement) bind(c, name='__wrap__gfortran_st_read')
  use, intrinsic :: iso_c_binding
  implicit none
  ! The start of libgfortran's st_parameter_dt.
  type, bind(c) :: read_statement
    integer(c_int32_t) :: flags, unit
    type(c_ptr) :: source_name
    integer(c_int32_t) :: source_line
    integer(c_size_t) :: message_length
    type(c_ptr) :: message, status
    integer(c_int64_t) :: record_number
  end type
  interface
    subroutine start_library_read(statement) bind(c, name='__real__gfortran_st_read')
      import
      type(read_statement) :: statement
    end subroutine
    integer(c_int) function describe_descriptor(descriptor, file_status) bind(c, name='fstat')
      import
      integer(c_int), value :: descriptor
      integer(c_int64_t) :: file_status(16)
    end function
    integer(c_size_t) function read_at_offset(descriptor, buffer, byte_count, offset) bind(c, name='pread')
      import
      integer(c_int), value :: descriptor
      character(c_char) :: buffer
      integer(c_size_t), value :: byte_count, offset
    end function
  end interface
  integer, parameter :: has_record_bit = 9, size_index = 7
  type(read_statement) :: statement
  integer(c_int64_t) :: record_bytes, file_status(16), byte_count
  integer :: status
  character(c_char) :: buffer

  if (btest(statement%flags, has_record_bit)) then
    record_bytes = 0
    inquire (statement%unit, recl=record_bytes, iostat=status)
    if (status == 0 .and. record_bytes > 0) then
      ! inquire(size=) would discard the unit's buffer. The records of an empty file may all be in that buffer.
      if (describe_descriptor(fnum(statement%unit), file_status) == 0) then
        if (file_status(size_index) > 0 .and. statement%record_number > file_status(size_index) / record_bytes) &
          byte_count = read_at_offset(fnum(statement%unit), buffer, 1_c_size_t, file_status(size_index))
      end if
    end if
  end if
  call start_library_read(statement)
end subroutine
