! A storm surge by the shallow-water equations on a staggered grid, in array syntax on allocatable arrays.
function simulate(samples) result(energy) bind(c)
    use iso_c_binding, only: c_double
    implicit none
    real(c_double), intent(in) :: samples(4096)
    real(c_double) :: energy
    integer, parameter :: n = 256
    real(c_double), parameter :: gravity = 9.81d0, step_ratio = 0.04d0, drag = 2.5d-3
    real(c_double), allocatable :: level(:, :), bed(:, :), depth(:, :), u(:, :), v(:, :), flux_x(:, :), flux_y(:, :)
    integer :: step

    allocate (u(0:n, n), v(n, 0:n), flux_x(0:n, n), flux_y(n, 0:n))
    u = 0; v = 0; flux_x = 0; flux_y = 0
    level = spread(samples(1:n), 1, n)*spread(samples(n + 1:2*n), 2, n)
    bed = 10 + 5*spread(samples(2*n + 1:3*n), 1, n)
    do step = 1, 20
        depth = bed + level
        u(1:n - 1, :) = u(1:n - 1, :)*(1 - drag*abs(u(1:n - 1, :))/depth(2:n, :)) &
                        - step_ratio*gravity*(level(2:n, :) - level(1:n - 1, :)) + 1d-3/depth(2:n, :)
        v(:, 1:n - 1) = v(:, 1:n - 1)*(1 - drag*abs(v(:, 1:n - 1))/depth(:, 2:n)) &
                        - step_ratio*gravity*(level(:, 2:n) - level(:, 1:n - 1))
        flux_x(1:n - 1, :) = u(1:n - 1, :)*merge(depth(1:n - 1, :), depth(2:n, :), u(1:n - 1, :) > 0)
        flux_y(:, 1:n - 1) = v(:, 1:n - 1)*merge(depth(:, 1:n - 1), depth(:, 2:n), v(:, 1:n - 1) > 0)
        level = level - step_ratio*(flux_x(1:n, :) - flux_x(0:n - 1, :) + flux_y(:, 1:n) - flux_y(:, 0:n - 1))
    end do
    energy = sum(level**2) + maxval(abs(u))
end function
