# Run `gnuplot plots.gnuplot` in this directory.
set terminal pngcairo size 800,400 font "sans,10"
set datafile separator comma
set grid

# The output of `gerdt bench catastrophe --timeline`.
set output "catastrophe.png"
set key top left
set xlabel "Seconds since the first submission"
set ylabel "Thousands of jobs"
set yrange [0:420]
floor_s = 277
set arrow 1 from floor_s, graph 0 to floor_s, graph 1 nohead dashtype 2
set label 1 "floor" at floor_s, graph 0.25 right offset -1, 0
plot for [stage in "added claimed checked final challenged"] "catastrophe.csv" using "time_s":(column(stage) / 1000) with lines linewidth 2 title stage

# `gerdt bench night`: the job count over the time until the last job is final.
set output "scaling.png"
unset arrow 1
unset label 1
unset key
set xlabel "Validators"
set ylabel "Jobs per second"
set xrange [0:105]
set yrange [0:7000]
plot "scaling.csv" using "validators":"jobs_per_s":xtic(1) with linespoints linewidth 2 pointtype 7
