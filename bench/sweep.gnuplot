# Plots the table of `scripts/sweep measure`, whose path is ARG1, as SVG on standard output.
set terminal svg size 900,620 font "sans-serif,13" background "white" noenhanced
set datafile columnheaders
set multiplot layout 2,2 columnsfirst
set logscale x 2
set autoscale xfix
set offsets graph 0.05, graph 0.05, graph 0.3, 0
set yrange [0:*]
set xlabel "Surfaces"
set border 3
set tics nomirror
set grid ytics linecolor "#cccccc"
set key top left horizontal reverse Left
set style data linespoints
set linetype 1 linecolor "#0072b2" linewidth 2 pointtype 7 pointsize 0.7
set linetype 2 linecolor "#d55e00" linewidth 2 pointtype 5 pointsize 0.7
set datafile missing NaN

get_value(key) = strcol(1) eq scenario ? column(key) : NaN

do for [scenario in "single_cue burst_array"] {
  set title scenario . ": acknowledgement"
  set ylabel "ms"
  plot ARG1 using 2:(get_value("ack_p50_ms")):xtic(2) title "p50", \
       ARG1 using 2:(get_value("ack_p99_ms")) title "p99"
  set title scenario . ": CPU"
  set ylabel "% of one core"
  plot ARG1 using 2:(get_value("leader_cpu_pct")):xtic(2) title "Leader", \
       ARG1 using 2:(get_value("sink_cpu_pct")) title "Sink"
}
unset multiplot
