#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh. Every notice is lost. An array, a heterogeneous job and a job whose name looks like a row of sacct
# run, are suspended, and end, between two reconciliations that are made in another time zone.
# Right: each is billed its time and its energy, and counts as one job. The name is kept, and forges nothing. CONTROL=1 lets the notices through.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted SelectType=select/linear; accounts array parts odd; wl floor set 'n[01-04]' 2.6kW >/dev/null # so that the nodes draw 2.5 kW throughout
export TZ=NZST-12NZDT,M9.5.0,M4.1.0/3 SACCT_FORMAT=JobName SLURM_TIME_FORMAT=relative
reconcile || exit 2; [ "$CONTROL" ] || echo '#!/bin/sh' >"$D/hook"
pause() { for _ in $(seq 150); do [ "$(squeue -h -t PD)" ] || break; sleep 0.2; done; sleep 4; scontrol suspend "$1"; sleep 6; scontrol resume "$1"; sleep 4; scancel -u root; sleep 3; }
name=$'größe|x\n1|99|99|COMPLETED|1|2|1|00:00:00|n01|batch||eve|forged|y'
array=$(submit -A array --array=1-3 --wrap 'sleep 200') odd=$(submit -A odd -J "$name" --wrap 'sleep 200'); pause "${array}_1,${array}_3,$odd"
parts=$(submit -A parts -N1 : -A parts -N2 --wrap 'sleep 200'); pause "$parts"
reconcile; sleep 4; try job show "$odd"; try job show "$array"; try usage --csv
wl job show "$odd" --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["name"] != sys.argv[1])' "$name" &&
  [ "$(wl usage --csv | cut -d, -f1,2 | tail -n +2 | sort | xargs)" = "array,3 odd,1 parts,2" ] && as_sacct array 2500 && as_sacct parts 2500 && as_sacct odd 2500
