#!/bin/bash
# Two nodes, with one sensor each, draw 1200 W for 30 s and then 2400 W. One reads N/A from 20 s on.
# Right (import.md): if a device's readings stop for good, "its node is left out, with a note", so the shape doubles.
# Wrong: its last reading stays in the mean to the end, with no note, so the shape rises by a half and has a spread of 0.667. CONTROL=1: no sensor fails.
. "$(dirname "$0")/../lib/lib.sh"
{ echo time_s,node,watts; for t in {0..59}; do for node in a b; do
	watts=$((t < 30 ? 1200 : 2400)); [[ -n ${CONTROL:-} || $node != a ]] || ((t < 20)) || watts=N/A
	echo "$t,$node,$watts"
done; done; } >"$D/a.csv"
got=$(wl lab import "$D/a.csv" | grep -m1 trace01); echo "$got"
[[ $got == *"[[0s, 1.55kW], [30s, 3.1kW]"* ]]
