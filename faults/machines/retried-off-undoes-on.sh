#!/bin/bash
# `slurm off` and `node off` begin while the roots are down, and are held up. The roots return, and `slurm on` succeeds for some of their nodes, which are still on.
# Right: those stay on, `slurm off` frees the floors of its other nodes, and `node off` is refused. CONTROL=1 leaves out `slurm on`, and all are then off.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-08]' 1; agent 'n[09-64]' 2; sleep 4; stop agent1
for n in 1 2 3; do stop root$n; done
both=(--cluster "$D/c" --token-file "$D/c/admin.token")
"$WL" slurm off 'n[01-04]' --wait 60s "${both[@]}" & slurm=$!
"$WL" node off 'n[05-08]' --timeout 60s "${both[@]}" & plain=$!
sleep 1; kill -STOP $slurm $plain; for n in 1 2 3; do root $n; done
[ "$CONTROL" ] || wl slurm on 'n[01-02,05]' || exit 2
kill -CONT $slurm $plain; wait $slurm; first=$?; wait $plain; second=$?; sleep 5
wl history --limit 8; off=$(wl node list 'n[01-08]' | awk '$3 == "off" { printf "%s ", $1 }'); echo "exits $first and $second; off: $off"
if [ "$CONTROL" ]; then [ "$first $second $off" = "0 0 n01 n02 n03 n04 n05 n06 n07 n08 " ]; else [ "$first $off" = "0 n03 n04 " ] && ((second != 0)); fi
