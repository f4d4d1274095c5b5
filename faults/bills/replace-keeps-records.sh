#!/bin/bash
# Root 1's machine dies. A machine that was root 1 of a test cluster, made later, takes its place by `root replace` (docs/operating.md).
# The test cluster uses NET with its second number raised by one.
# Right: the command refuses or sets all the old data aside. The bill keeps to this cluster's one job, and root 1 knows the next job when it leads.
# 541ef50: only root.db is set aside. The other roots copy the test job into their bills, and root 1 records no new job:
# `job show` says that a job which `job list` shows is not running.
. "$(dirname "$0")/../lib/lib.sh"
up; spare=$D/spare; mkdir "$spare"
{ wl job start real 'n[01-08]' --account physics; sleep 2; wl job end real; } >/dev/null
test_cluster() ( IFS=. read -r a b c <<<"$NET"; NET=$a.$((b + 1)).$c; . "$(dirname "$0")/../lib/lib.sh"; up
  wl job start test 'n[01-64]' --account physics; sleep 3; wl job end test; sleep 2; stop root1; cp -a "$D"/data-1/. "$spare" )
[ -n "$CONTROL" ] || { test_cluster >/dev/null; [ -f "$spare/jobs.db" ] || exit 2; }
stop root1; rm -r "$D/data-1"; mv "$spare" "$D/data-1"
wl root replace --id 1 --data "$D/data-1" || rm -r "$D/data-1"
root 1; sleep 7; wl usage --csv | tee "$D/usage"
for _ in $(seq 30); do n=$(leader); [ "$n" = 1 ] && break; stop "root$n"; sleep 1; root "$n"; sleep 2; done
[ "$(leader)" = 1 ] || { echo "root 1 did not come to lead; run it again"; exit 2; }
wl job start next 'n[01-08]' >/dev/null; sleep 4; try job list
wl job show next && grep -q '^physics,1,' "$D/usage"
