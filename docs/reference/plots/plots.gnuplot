# Run `gnuplot plots.gnuplot` in this directory.
set terminal pngcairo size 800,400 font "sans,10"
set datafile separator comma
set grid

# `gerdt bench night`: the job count over the time until the last job is final.
set output "scaling.png"
unset key
set xlabel "Validators"
set ylabel "Jobs per second"
set xrange [0:105]
set yrange [0:7000]
plot "scaling.csv" using "validators":"jobs_per_s":xtic(1) with linespoints linewidth 2 pointtype 7
