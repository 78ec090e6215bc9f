! Input: "OPERATION LEFT RIGHT". Prints the result.
integer function get_code(byte) bind(c)
    character, value :: byte
    get_code = ichar(byte)
end function

subroutine add_if_positive(counts, weights, length, number)
    integer :: length, counts(length), weights(length), index
    real(8) :: number
    do index = 1, length
        if (weights(index) > 0) counts(index) = counts(index) + int(number)*length
    end do
end subroutine

program arithmetic
    use iso_c_binding
    use ieee_arithmetic
    implicit none
    interface
        integer function convert_to_char(code) bind(c)
            integer, value :: code
        end function
        integer function widen_char(byte) bind(c)
            character, value :: byte
        end function
        integer function widen_unsigned_char(byte) bind(c)
            integer(1), value :: byte
        end function
        integer function widen_unsigned_short(number) bind(c)
            integer(2), value :: number
        end function
        character function narrow_to_char(code) bind(c)
            integer, value :: code
        end function
        integer function call_with_char(callback, code) bind(c)
            import
            type(c_funptr), value :: callback
            integer, value :: code
        end function
    end interface
    procedure(widen_char), bind(c) :: get_code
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
    case ('floor_wide'); print '(i0)', floor(left, 16)
    case ('int_quad'); print '(i0)', int(real(left, 16)/3)
    case ('floor'); print '(i0)', floor(left)
    case ('nint'); print '(i0)', nint(left)
    case ('max'); print '(f0.1)', max(left, real(right, 8))
    case ('min'); print '(f0.1)', min(real(right), real(left))
    case ('sign'); print '(f0.1)', sign(2d0, left/right)
    case ('divide_wide'); print '(i0)', int(left, 16)**4/right
    case ('merge'); print '(f0.1)', sum(merge(1d0, max([left, 2d0], 0d0), isnan([left, 2d0])))
    case ('char'); print '(i0)', convert_to_char(right)
    case ('character'); byte = char(right); print '(i0)', widen_char(byte)
    case ('unsigned_char'); print '(i0)', widen_unsigned_char(int(right, 1))
    case ('unsigned_short'); print '(i0)', widen_unsigned_short(int(right, 2))
    case ('result'); print '(i0)', ichar(narrow_to_char(right))
    case ('callback'); print '(i0)', call_with_char(c_funloc(get_code), right)
    case ('merge_scalar'); print '(f0.1)', merge(1d0, min(max(right - left, 0d0), 9d0), isnan(left))
    case ('merge_floor'); print '(i0)', sum(merge(1, floor([left, 2.5d0]), ieee_is_nan([left, 2.5d0])))
    case ('is_negative'); print '(l1)', ieee_is_negative(left)
    case ('copy_sign'); print '(f0.1)', ieee_copy_sign(2.0, left/right)
    case ('copy_sign_nan'); print '(l1)', ieee_is_nan(ieee_copy_sign(3*left, left))
    case ('merge_used'); print '(f0.1)', merge(1d0, max(left, 0d0), right > 0)
    case ('sign_quad'); print '(f0.1)', sign(2.0_16, real(left, 16)/right)
    case ('merge_sign_quad'); print '(f0.1)', merge(1.0_16, sign(2.0_16, real(left, 16)), isnan(left))
    case ('nint_guarded'); block
        integer(8) :: rounded
        rounded = 0
        if (left > 0) rounded = nint(left, 8)
        print '(i0)', rounded + 0
    end block
    case ('pack_max'); block
        real(8) :: depths(2)
        depths = [left, 3d0]
        print '(f0.1)', sum(pack(max(depths, 0d0), .not. isnan(depths)))
    end block
    case ('int_guarded', 'where_floor', 'section_floor', 'section_merge'); block
        integer :: index, counts(len_trim(name)), weights(len_trim(name))
        counts = 1
        weights = [(right*index, index=1, size(counts))]
        if (name == 'where_floor') then
            where (weights > 0) counts = floor(left)
        else if (name == 'section_floor') then
            counts(1:right) = floor(left)
        else if (name == 'section_merge') then
            counts(1:right) = merge(0, int(left), left < 0)
        else
            call add_if_positive(counts, weights, size(counts), left)
        end if
        print '(i0)', sum(counts)
    end block
    case ('where_nint', 'where_max', 'where_sign'); block
        integer :: index
        real(8) :: losses(11), weights(11)
        losses = 1
        weights = [(right*index, index=1, size(losses))]
        if (name == 'where_nint') where (weights > 0) losses = nint(left)
        if (name == 'where_max') where (weights > 0) losses = min(max(left, 0d0), 9d0)*weights
        if (name == 'where_sign') where (weights > 0) losses = sign(2d0, left)*weights
        print '(i0)', int(sum(losses))
    end block
    case ('overwrite'); block
        real(8), volatile :: depths(2)
        depths = max([left, 2d0], 0d0)
        where (isnan([left, 2d0])) depths = 1
        print '(f0.1)', sum(depths)
    end block
    case ('openmp'); block
        integer :: index, total
        total = 0
        !$omp parallel do reduction(+:total)
        do index = 1, right
            total = total + index
        end do
        print '(i0)', total
    end block
    end select
end program
