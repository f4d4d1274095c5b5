#!/bin/bash
# A high job runs for 40 s on two nodes. After 8 s, 32 jobs join it on both for 16 s. All notices arrive, and lists are made.
# Right: its records have its 40 s. Wrong: its bill stops while the others run, with no gap. CONTROL=1 has 31 others.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
up; priorities; small=$(seq 101 $((CONTROL ? 131 : 132))); rows=()
hook prolog 1 n01,n02 ana physics urgent; began=$SECONDS; queue '1 n01,n02 ana physics urgent'; wl slurm reconcile || exit 2; sleep 8
for j in $small; do hook prolog $j n01,n02 bo biology batch; rows+=("$j n01,n02 bo biology batch"); done
queue '1 n01,n02 ana physics urgent' "${rows[@]}"; sleep 8; wl slurm reconcile; try job show 1; sleep 8
for j in $small; do hook epilog $j n01,n02 bo biology batch; done
queue '1 n01,n02 ana physics urgent'; sleep 8; wl slurm reconcile; sleep 8
hook epilog 1 n01,n02 ana physics urgent; ran=$((SECONDS - began)); queue; sleep 3; try job show 1; try usage
echo "it ran for $ran s, and is billed $(billed physics node_s)"; wl usage --json | jq -e --argjson ran $ran '.rows[] | select(.name == "physics") | .node_s / 2 > $ran - 3' || exit 1
