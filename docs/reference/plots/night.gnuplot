# Plots two outputs of `gerdt bench night --timeline`. Run `gnuplot night.gnuplot` in this directory.
set terminal pngcairo size 1000,360 font "sans,10"
set output "night.png"
set datafile separator comma
set key at 38,37000
set grid
set xlabel "Seconds since submission"
set ylabel "Jobs"
set xrange [0:100]
set yrange [0:41000]
set multiplot layout 1,2
set title "Calm"
plot for [stage in "added claimed checked final"] "calm.csv" using 1:stage with lines linewidth 2 title stage
set title "Attacked"
plot for [stage in "added claimed checked final challenged resolved"] "attacked.csv" using 1:stage with lines linewidth 2 title stage
unset multiplot
