! The model of gauge.c in Fortran.
program gauge
    use iso_fortran_env, only: error_unit, iostat_end, real64
    implicit none
    real(real64) :: level_m, site_value, deductible, elevation_m, damage_ratio, loss = 0
    integer :: sites, payout, status

    read (*, *) level_m, site_value, deductible
    open (newunit=sites, file='data', status='old')
    do
        read (sites, *, iostat=status) elevation_m
        if (status == iostat_end) exit
        if (status /= 0) error stop 2
        damage_ratio = merge(0d0, 1 - exp((elevation_m - level_m)/2), elevation_m >= level_m)
        print '(f6.2)', 100*damage_ratio
        loss = loss + site_value*damage_ratio
    end do
    write (error_unit, '(a, f0.2)') 'loss before the deductible: ', loss
    open (newunit=payout, file='payout_minor_units')
    write (payout, *) 100*(loss - deductible)
end program
