#!/bin/bash
# A limit of 25 s comes after the last backup. For its last 15 s the roots are down, with two disks lost. The loss is accepted, and `limit show` rightly calls those seconds unmeasured.
# Later the roots are stopped cleanly and restored, and each keeps its jobs.db.
# Right (past.md: with a kept file, `limit show` has the time since the backup): the period still has its true end and its unmeasured time.
# Wrong: the limit is said to have ended when the roots stopped, with nothing unmeasured. CONTROL=1 loses no disk.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
period() { wl limit show dr --json | jq -c '[.periods[] | {from, until, unmeasured_s}]'; }
up; wl backup "$D/b" || exit 2
wl limit add dr 120kW --for 25s || exit 2; sleep 10
for n in 1 2 3; do stop "root$n"; done; sleep 20
[ -n "$CONTROL" ] || rm -r "$D/data-2" "$D/data-3"
root 1 --accept-loss --cap 200kW; root 2; root 3
[ -n "$CONTROL" ] || confirm
sleep 20; wl limit show dr || exit 2; before=$(period)
restore_all TERM; sleep 8; try limit show dr
echo "$before"; period; [ "$(period)" = "$before" ]
