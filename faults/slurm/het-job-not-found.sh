#!/bin/bash
# sbatch tells the user "50". `why 50` and `job priority 50` work while it runs, but `job show 50` says that no such job "is running, or has ended in the last 35 days",
# and so does `why 50` once it has ended. The page's Find asks /v1/why and then /v1/job, so it shows no reason for the running job either. Seen on a real Slurm too.
# Right: both answer, or at least name the parts. CONTROL=1 plays an ordinary job.
. "$(dirname "$0")/../lib/lib.sh"
up; ids="50+0 50+1"; [ "$CONTROL" ] && ids=50; n=0; bad=0
for id in $ids; do wl job start "$id" "n0$((++n))" >/dev/null; done; sleep 2
knows() { out=$(wl "$@" 2>&1) || grep -qF 50+0 <<<"$out" || bad=1; echo "\$ $*: $out"; }
knows why 50; knows job show 50
for id in $ids; do wl job end "$id" >/dev/null; done
knows why 50; knows job show 50
exit $bad
