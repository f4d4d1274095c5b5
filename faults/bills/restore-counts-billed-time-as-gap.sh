#!/bin/bash
# Needs a real Slurm with its database: see dbdlib.sh. A job starts after a backup, which is restored with every jobs.db kept after an outage of 2 s.
# The next reconciliation comes 25 s later. The job runs throughout, then ends, and Slurm dates it.
# Right (J6): a gap is time that nobody measured, so the job's measured time and its gaps add up to what sacct counts. CONTROL=1 starts the job before the backup.
# Wrong: the time from the restore to the list is measured in a second run, and is also a gap of the first, whose end stays guessed: 75 s for a job of 50 s.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
# shellcheck disable=SC1090
for lib in lib slurmlib dbdlib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted; reconcile && wl backup "$D/b" || exit 2
id=$(submit -N1 --wrap "until [ -e $D/over ]; do sleep 0.2; done"); sleep 15; reconcile || exit 2
[ -z "$CONTROL" ] || wl backup "$D/b" || exit 2
for n in 1 2 3; do stop root$n; done; sleep 2; restore_all TERM 2>/dev/null
sleep 25; reconcile || exit 2
sleep 5; touch "$D/over"; sleep 15; reconcile || exit 2
sleep 5; try job show "$id"; try usage; ran=$(sacct -X -n -P -j "$id" -o ElapsedRaw)
shown=$(wl job show "$id" --json | jq '[., .earlier[]? | .measured_s, .gap_s] | add | round')
echo "the job ran for $ran s, and $shown s are measured or a gap"; ((shown >= ran - 6 && shown <= ran + 6))
