#!/bin/bash
# At a site with no slurmdbd, a job of three nodes gives up two after 4 s, and ends 16 s later, all between two lists.
# Right (slurm.md: "A job pays only for time in which it is known to have run"): it pays for at most 28 node-seconds and some slack, and any other time is a gap. CONTROL=1 sends a list just after the resize.
# Wrong: it pays for all three nodes to its end, with no gap, though squeue lists it as having ended on one.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; slurm; cd "$D" && reconcile || exit 2
job=$(submit -A a -N3 --wrap 'sleep 20')
until grep -qs prolog "$D/hook.log"; do sleep 0.2; done
sleep 4; scontrol update JobId="$job" NumNodes=1 >/dev/null || exit 2
[ -z "${CONTROL:-}" ] || reconcile
until grep -q epilog "$D/hook.log"; do sleep 0.5; done
for _ in 1 2; do sleep 3; reconcile; done; sleep 3
wl usage --csv
wl usage --json | jq -e '.rows[0].energy_j // 0 | . < 2500 * (28 + 6)'
