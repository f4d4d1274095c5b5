#!/bin/bash
# A log in the layout of `nvidia-smi dmon -o T`: columns apart by spaces, under two lines that begin with # and give the names and the units.
# Right: it is read. f1db4f7 takes the units for a reading, and asks for another form of date. CONTROL=1 leaves that line out.
. "$(dirname "$0")/../lib/lib.sh"
shape() { wl lab import "$@" | grep -m1 trace01 | sed "s/.*power: //; s/, nodes.*//"; }
{ echo '#Time        gpu    pwr  gtemp'; [ "$CONTROL" ] || echo '#HH:MM:SS    Idx      W      C'
  for t in $(seq 0 59); do for g in 0 1; do printf ' 08:00:%02d      %d    %d     50\n' $t $g $((200 + t / 30 * 300)); done; done; } >"$D/a.log"
got=$(shape "$D/a.log"); echo "got $got"; [ "$got" = '[[0s, 1.24kW], [30s, 3.1kW]]' ]
