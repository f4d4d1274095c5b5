#!/bin/bash
# Job 31 is suspended by hand during a backup. It stays so for 30 s more, is resumed, and runs on through a restore with jobs.db put back.
# The first list after the restore books all the time since the backup as a run of 31, on top of the runs that the kept file has for that time.
# Right (J5): usage has about the time that 31 was not suspended. CONTROL=1 leaves out the restore.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=190kW; up; cd "$D" || exit 2; job='31 n[01-16] bob filler batch'
list() { wl slurm reconcile >/dev/null; }
queue "$job"; hook prolog $job; sleep 3
sed -i 's/v.update(/v.update(Q="0" if v["T"] == "SUSPENDED" else "9", /' bin/squeue
queue "$job SUSPENDED"; list; wl backup b >/dev/null; for _ in $(seq 10); do sleep 3; list; done
queue "$job"; list; began=$SECONDS; sleep 32
if [ -z "$CONTROL" ]; then
for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; mkdir "data-$n"; cp "lost-$n/jobs.db" "data-$n"; wl restore --live b --id $n --data "data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; fi
list; sleep 15; queue; hook epilog $job; ran=$((SECONDS - began + 3)); list; sleep 7; try job show 31; try usage
had=$(($(billed filler node_s) / 16)); echo "31 ran for $ran s, and usage has $had s"; ((had < ran + 10))
