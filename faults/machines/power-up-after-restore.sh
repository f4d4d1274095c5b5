#!/bin/bash
# Half of 64 nodes are off, and the cap is 50kW, so `slurm on` for them is refused: all floors would take 76.8kW. The roots are restored from a fresh backup,
# with the same cap. Half a minute later Slurm's ResumeProgram runs, as in slurm.md: it powers the nodes if `slurm on` succeeds.
# Right: it is still refused, and the settings stay under the cap. 541ef50: it succeeds at once, and the settings are 76.8kW under a cap of 50kW, for good.
# CONTROL=1 restarts the roots in place of the restore.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; sleep 8; cd "$D" || exit 2
wl node off 'n[33-64]' >/dev/null; wl cap set 50kW >/dev/null; try slurm on 'n[33-64]'; wl backup b >/dev/null
kill $PID_root1 $PID_root2 $PID_root3; wait $PID_root1 $PID_root2 $PID_root3; restoring=()
[ "$CONTROL" ] || for n in 1 2 3; do mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --cap 50kW --exit >/dev/null 2>&1 & restoring+=($!); done
[ "$CONTROL" ] || wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; sleep 30
echo "settings before: $(sum) W"
if wl slurm on 'n[33-64]'; then echo "slurm on succeeded, so the nodes are powered"; agent 'n[33-64]' 2; fi
sleep 8; wl status | grep -E '^(cap|floors|warning)'
settings=$(sum); echo "settings: $settings W"; [ "$settings" -le 50000 ]
