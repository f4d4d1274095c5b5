#!/bin/bash
# Eight nodes draw the same, but the BMC of one has its measuring turned off and answers 0 W throughout.
# Right: that node is left out or named in a note, as a sensor that is stuck high is. f1db4f7 gives every job a wide spread, with no note. CONTROL=1 leaves its cells empty.
. "$(dirname "$0")/../lib/lib.sh"
shape() { wl lab import "$@" | grep -m1 trace01 | sed "s/.*power: //; s/, nodes.*//"; }
{ echo time_s,node,watts; for t in $(seq 0 59); do for n in 1 2 3 4 5 6 7; do echo "$t,c$n,$((800 + t / 30 * 1200))"; done; echo "$t,c8,$([ "$CONTROL" ] || echo 0)"; done; } >"$D/a.csv"
got=$(shape "$D/a.csv" 2>"$D/said"); cat "$D/said"; echo "got $got"; [[ $got != *spread* ]] || grep -qE 'c8|left out|line 9' "$D/said"
