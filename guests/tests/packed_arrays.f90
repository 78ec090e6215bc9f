! Input: "OPERATION VALUE INDEX". Packs a function of [VALUE, 3, 5] without the element at INDEX, and prints the sum.
program packed_arrays
    implicit none
    character(32) :: name
    real(8), allocatable :: levels(:), depths(:)
    real(8) :: value, grid(4)
    logical, allocatable :: mask(:)
    integer :: index
    read (*, *) name, value, index
    levels = [value, 3d0, 5d0]
    mask = [1, 2, 3] /= index
    grid = 0
    select case (name)
    case ('max'); value = sum(pack(min(max(levels, 0d0), 9d0), mask))
    case ('single'); value = sum(pack(max(real(levels), 0.0), mask))
    case ('floor'); value = sum(pack(floor(levels), mask))
    case ('nint'); value = sum(pack(nint(levels, 8), mask))
    case ('short'); value = sum(pack(int(levels, 2), mask))
    case ('sign'); value = sum(pack(sign([1d0, 3d0, 5d0], levels), mask))
    case ('matrix'); value = sum(pack(max(reshape(levels, [1, 3]), 0d0), reshape(mask, [1, 3])))
    case ('vector'); value = sum(pack(max(levels, 0d0), mask, grid))
    case ('allocate'); depths = pack(max(levels, 0d0), mask); value = sum(depths)
    case ('section'); grid(4:1:-3) = pack(max(levels(3:1:-1), 0d0), mask(3:1:-1)); value = sum(grid)
    case ('constructor'); value = sum(pack([(max(levels(index), 0d0), index = 1, size(levels))], mask))
    case ('marker'); levels(2) = -4733; value = sum(pack(int(levels, 2), mask))
    case ('openmp')
        !$omp parallel do
        do index = 1, 2
            grid(index) = sum(pack(max(levels, 0d0), mask))
        end do
        value = sum(grid)
    case ('associate')
        associate (elements => max(levels, 0d0))
            value = sum(pack(elements, mask)) + elements(1)
        end associate
    end select
    print '(f0.1)', value
end program
