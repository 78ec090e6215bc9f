! Input: "OPERATION DEPTH COUNT". Assigns a scalar to COUNT elements, and prints the first element.
program masked_scalars
    implicit none
    character(32) :: name
    real(8) :: depth
    integer :: wet_count, losses(4), weights(4)
    read (*, *) name, depth, wet_count
    losses = 1
    weights = wet_count - [0, 1, 2, 3]
    select case (name)
    case ('nint'); losses(1:wet_count) = nint(depth)
    case ('int'); losses(1:wet_count) = int(depth)
    case ('floor'); losses(1:wet_count) = floor(depth)
    case ('dim'); losses(1:wet_count) = int(dim(depth, 1.75d0))
    case ('merge'); losses(1:wet_count) = merge(0, floor(depth), depth < 0)
    case ('single'); where (weights > 0) losses = floor(real(depth))
    case ('quad'); where (weights > 0) losses = floor(real(depth, 16)/3)
    end select
    print '(i0)', losses(1)
end program
