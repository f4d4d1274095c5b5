#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh.
# While no notice gets through, a job is requeued, another account's job has its nodes for 15 s, and the first starts on them again.
# Right: the first is billed for its two runs, about 8 s, and at most 5 s more. But the next list shows it running as before, so its run goes on. CONTROL=1 lets the notices through.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; accounts first second; cp "$D/hook" "$D/hook.kept"
began=$EPOCHSECONDS; first=$(submit -N4 -A first --wrap 'sleep 200'); sleep 4; reconcile || exit 2; [ "$CONTROL" ] || echo '#!/bin/sh' >"$D/hook"
scontrol requeue "$first"; ran=$((EPOCHSECONDS - began)); submit -N4 -A second --wrap 'sleep 15'; sleep 10; scontrol update "job=$first" StartTime=now
for _ in $(seq 40); do [ "$(squeue -h -j "$first" -o %T)" = RUNNING ] && break; sleep 1; done
cat "$D/hook.kept" >"$D/hook"; sleep 2; reconcile; began=$(SLURM_TIME_FORMAT=%s squeue -h -j "$first" -o %S); scancel "$first"; ran=$((ran + EPOCHSECONDS - began))
echo "it ran for $ran s"; sleep 4; reconcile; try usage
wl usage --csv | awk -F, -v ran="$ran" '$1 == "first" && $3 < 4 * (ran + 5) { ok = 1 } END { exit !ok }'
