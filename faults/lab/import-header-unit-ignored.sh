#!/bin/bash
# A column is headed "power (kW)". The busy readings are bare, 2.0, and the idle ones say "800 W". The header's unit is not read, so 2.0 counts as 2 W.
# Right: 1.24kW and then 3.1kW, or a refusal. f1db4f7 turns the shape over, to 3.1kW and then 10W, with no note. CONTROL=1 writes the idle ones as 0.8.
. "$(dirname "$0")/../lib/lib.sh"
shape() { wl lab import "$@" | grep -m1 trace01 | sed "s/.*power: //; s/, nodes.*//"; }
{ echo 'time_s,power (kW)'; for t in $(seq 0 59); do if ((t >= 30)); then echo "$t,2.0"; elif [ "$CONTROL" ]; then echo "$t,0.8"; else echo "$t,800 W"; fi; done; } >"$D/a.csv"
got=$(shape "$D/a.csv"); echo "got $got"; [ -z "$got" ] || [ "$got" = '[[0s, 1.24kW], [30s, 3.1kW]]' ]
