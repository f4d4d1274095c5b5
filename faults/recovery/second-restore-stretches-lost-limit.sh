#!/bin/bash
# A limit of 120kW for an hour is added after the last backup, so a restore loses it, and `limit show` rightly ends it there. The machine then draws 160kW.
# Later the roots are restored from that backup once more. Each keeps its jobs.db. CONTROL=1 leaves that out, and HOW=fresh takes a new backup for it.
# Right (past.md: `limit show` has the periods in which a limit was in effect): the period still ends at the first restore.
# Wrong: it is said to have been in effect until the second.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
period() { wl limit show dr --json | jq -c '[.periods[] | {from, until, unmeasured_s}]'; }
up; wl backup "$D/b" && wl limit add dr 120kW --for 1h || exit 2
sleep 4; restore_all TERM; sleep 8; [ "${HOW:-}" != fresh ] || { rm "$D/b"; wl backup "$D/b"; }
sleep 16; wl status | grep ^draw; wl limit show dr || exit 2; before=$(period)
[ -n "${CONTROL:-}" ] || restore_all TERM
sleep 8; try limit show dr; echo "$before"; period; [ "$(period)" = "$before" ]
