! Rainfall and runoff of many catchments in single precision: a soil store with real powers, and implicit channel
! routing by a tridiagonal solver.
function simulate(samples) result(checksum) bind(c)
    use iso_c_binding, only: c_double
    implicit none
    real(c_double), intent(in) :: samples(4096)
    real(c_double) :: checksum
    integer, parameter :: reach_count = 64
    real :: soil(reach_count), flow(reach_count), upper(reach_count), capacity(reach_count)
    real :: rain, recharge, pivot, diffusion
    integer :: hour, reach

    capacity = 100 + 200*real(samples(1:reach_count))
    soil = capacity/2
    flow = 1
    checksum = 0
    do hour = 1, size(samples)
        rain = max(0.0, 20*real(samples(hour)) - 14)
        do reach = 1, reach_count
            recharge = 0
            if (rain > 0) recharge = rain*(soil(reach)/capacity(reach))**2.3
            soil(reach) = min(capacity(reach), soil(reach) + rain - recharge - 0.6*(1 - exp(-soil(reach)/80)))
            flow(reach) = 0.9*flow(reach) + recharge
        end do
        diffusion = 0.3 + 0.05*sqrt(flow(reach_count))
        upper(1) = -diffusion/(1 + 2*diffusion)
        flow(1) = flow(1)/(1 + 2*diffusion)
        do reach = 2, reach_count
            pivot = 1 + 2*diffusion + diffusion*upper(reach - 1)
            upper(reach) = -diffusion/pivot
            flow(reach) = (flow(reach) + diffusion*flow(reach - 1))/pivot
        end do
        do reach = reach_count - 1, 1, -1
            flow(reach) = flow(reach) - upper(reach)*flow(reach + 1)
        end do
        checksum = checksum + flow(reach_count)
    end do
    ! libm's last bit differs between processors.
    checksum = anint(checksum)
end function
