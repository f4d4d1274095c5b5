#!/bin/bash
# Half of 64 nodes are suspended by Slurm when the backup is taken, and stay down through the restore. Each then counts at 3.1kW "until `node off`", which holds
# the other half at their floors. `slurm off` for them exits 0 and frees nothing, since it skips any node that is listed as off.
# Right (I6, O6): their floors are freed, or it fails. CONTROL=1 says `node off` in its place.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; sleep 3
wl node off 'n[33-64]' --timeout 20s >/dev/null && wl backup "$D/b" >/dev/null || exit 2
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 100kW; done; sleep 24; confirm
if [ -n "$CONTROL" ]; then wl node off 'n[33-64]'; else wl slurm off 'n[33-64]'; fi; code=$?; sleep 3
wl status | grep -E '^(cap|floors)'; s=$(sum); echo "exit $code; the running half's settings are $s W, and its floors 38400 W"; ((code != 0 || s > 70000))
