#!/bin/bash
# A site sends notices and no lists. A job runs on through a clean restore, and no agent restarts. 40 s later `job show` has all its energy. It is then ended with a reason.
# Right (J5): it keeps what was measured. CONTROL=1 gives no reason.
# Wrong: all its energy and node time since the restore are dropped, however long ago that was.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; wl job start 1 'n[01-08]'; sleep 5; wl backup "$D/b" || exit 2; sleep 3
reason=(--reason finished); [ -z "${CONTROL:-}" ] || reason=()
restore_all TERM; sleep 40; try job show 1; wl job end 1 "${reason[@]}" || exit 2; sleep 8; try job show 1
wl job show 1 --json | jq -e '.measured_s > 40'
