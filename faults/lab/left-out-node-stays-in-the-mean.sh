#!/bin/bash
# Two nodes of four GPUs each draw 300 W a GPU for 30 s, and then 600 W. One GPU's sensor reads N/A from 20 s on.
# Right (import.md): "its node is left out from there on", so the shape follows the other node, and doubles.
# Wrong: the whole node stays in the mean at its last reading, its three sound GPUs too, so the shape rises by only a half. CONTROL=1: no sensor fails.
. "$(dirname "$0")/../lib/lib.sh"
{ echo time_s,node,gpu,watts; for t in {0..59}; do for sensor in {a,b},{0..3}; do
	watts=$((t < 30 ? 300 : 600)); [[ -n ${CONTROL:-} || $sensor != a,0 ]] || ((t < 20)) || watts=N/A
	echo "$t,$sensor,$watts"
done; done; } >"$D/a.csv"
got=$(wl lab import "$D/a.csv" | grep -m1 trace01); echo "$got"
[[ $got == *"[[0s, 1.55kW], [30s, 3.1kW]"* ]]
