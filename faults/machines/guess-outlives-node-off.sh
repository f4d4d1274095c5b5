#!/bin/bash
# A rack of 16 nodes under a 45kW breaker is powered down when the roots are restored. `status` says to say `node off` for it, and the operator does.
# From then on `node on` and `slurm on` for the rack are refused for "floors" of 49.6kW: the recovery's guess of 3.1kW a node was kept as their floor.
# `node list` and `floor` show 1.2kW, 19.2kW in all, and no `floor set` helps.
# Right (C21, C7): `node on` brings back the floors that they had, or its refusal says that these are guesses and how to end them. CONTROL=1 restarts the roots in place of the restore.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-16]' 1; agent 'n[17-64]' 2; sleep 3
wl circuit add rack 'n[01-16]' 45kW >/dev/null && wl backup "$D/b" >/dev/null || exit 2; stop agent1
for n in 1 2 3; do stop root$n; done
for n in 1 2 3; do if [ -n "$CONTROL" ]; then root $n; else rm -r "$D/data-$n"; bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; fi; done
sleep 22; wl node off 'n[01-16]' --timeout 20s && confirm || exit 2
wl floor set 'n[01-16]' 1.2kW >/dev/null; wl node list n01; wl circuit list
wl node on 'n[01-16]' 2>&1 | tee "$D/said"; grep -qE '^enforced|guess|recovery' "$D/said"
