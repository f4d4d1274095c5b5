#!/bin/bash
# At a site with no slurmdbd, a high job of four nodes gives up three just after a list. Another job runs on those for 15 s. The next list comes 28 s later, while the first still runs.
# Right (slurm.md: "A job pays only for time in which it is known to have run"): the first pays for at most its 52 node-seconds and some slack, and any other time is a gap. CONTROL=1 sends a list just after the resize.
# Wrong: it pays for all four nodes until that list, with no gap, and so for the other job's energy.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; slurm SelectType=select/linear; echo 'urgent: high' >"$D/c/partitions.yaml"; cd "$D" || exit 2
job=$(submit -A a -p urgent -N4 --wrap 'sleep 40')
until grep -qs prolog "$D/hook.log"; do sleep 0.2; done
sleep 3; reconcile && sleep 1 && scontrol update JobId="$job" NumNodes=1 >/dev/null || exit 2
[ -z "${CONTROL:-}" ] || reconcile
submit -A b -N3 --wrap 'sleep 15'
sleep 28; reconcile; sleep 11; reconcile; sleep 3
wl usage --csv
wl usage --json | jq -e '.rows[] | select(.name == "a") | .energy_j // 0 | . < 2500 * (52 + 10)'
