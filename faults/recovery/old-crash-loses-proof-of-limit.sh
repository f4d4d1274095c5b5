#!/bin/bash
# A utility's limit comes and goes after the last backup, and jobs end. The roots are killed and restart, twice, and `limit show` still has the proof. 40 s later they are stopped cleanly and restored, and each keeps its jobs.db.
# Right (past.md: with a kept file, `limit show` has the time since the backup): the proof is still there, as the draw of those seconds is.
# Wrong: no such limit is known. CONTROL=1 leaves the kills out.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 1; wl backup "$D/b" || exit 2
wl limit add dr 120kW --for 5s || exit 2
for job in 1 2; do # twice, since a root writes its proofs every 22 to 30 s and the moment is hard to hit
  wl job start $job n01; sleep 13; wl job end $job; sleep 5
  [ -n "$CONTROL" ] || { kill -KILL "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3" 2>/dev/null; for n in 1 2 3; do root $n; done; }
done
sleep 40; wl limit show dr || exit 2
restore_all TERM; sleep 8; try power; try limit show dr
wl limit show dr --json | jq -en 'input.periods[0] | .limit_w == 120000 and .energy_j > 100000' || exit 1
