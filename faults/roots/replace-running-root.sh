#!/bin/bash
# `root replace` takes a root that gives no answer for 1 s for stopped, though it holds the lock on its data directory. It renames root.db under
# the paused process and exits 0. The root goes on writing to the renamed file, is listed as a sound follower, and helps to save a lowering.
# At its next start it is empty. So with one more root down, a majority of "intact" roots never comes back, even with --without.
# Right: replace refuses while that root runs. CONTROL=1 does not pause it.
. "$(dirname "$0")/../lib/lib.sh"
up
[ -z "${CONTROL:-}" ] && kill -STOP "$PID_root3"
wl root replace --id 3 --data "$D/data-3"; code=$?
kill -CONT "$PID_root3"; sleep 2
try root list
stop root2
try cap set 100kW
stop root3; root 3 --without 2; sleep 3 # which does nothing for a lost disk
try root list
try cap --timeout 3s
[ $code = 1 ] && wl cap --timeout 1s >/dev/null 2>&1
