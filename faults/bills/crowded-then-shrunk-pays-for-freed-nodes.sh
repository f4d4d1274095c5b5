#!/bin/bash
# A job has six nodes, and 33 newer jobs share two of them. After about 10 s it gives up three of the others, and runs for 24 s more. Each list shows that.
# Right: it pays for three nodes from then on. Wrong: it pays for all six until its end, with no gap. CONTROL=1 has 30 other jobs.
# shellcheck source=/dev/null
for lib in lib queuelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; rows=(); last=133; [ -z "${CONTROL:-}" ] || last=130
hook prolog 1 'n[01-06]' ana physics batch; began=$SECONDS
for j in $(seq 101 $last); do hook prolog "$j" n01,n02 bo biology batch; rows+=("$j n01,n02 bo biology batch"); done
queue '1 n[01-06] ana physics batch' "${rows[@]}"; sleep 5; wl slurm reconcile || exit 2
queue '1 n[01-03] ana physics batch' "${rows[@]}"; shrunk=$SECONDS
for _ in 1 2 3 4; do wl slurm reconcile || exit 2; sleep 6; done
hook epilog 1 'n[01-03]' ana physics batch; had=$((6 * (shrunk - began) + 3 * (SECONDS - shrunk))); sleep 5; try job show 1
echo "it had $had node-seconds, and is billed $(billed physics node_s)"; over=$(($(billed physics node_s) - had)); ((over < 20 && over > -20))
