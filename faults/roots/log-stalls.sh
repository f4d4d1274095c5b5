#!/bin/bash
# Whatever reads the leader's standard error stops reading, as when journald hangs on its disk. The other roots are well.
# Right: `cap set` says saved and enforced, and `backup` works; or the leader gives way.
. "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; mkfifo "$D/pipe$n"; bg reader$n cat "$D/pipe$n"; bg root$n sh -c 'exec "$@" 2>"$0"' "$D/pipe$n" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
CAP=190kW; up; l=$(leader); v=PID_reader$l
kill -STOP "${!v}"; timeout 1 head -c 200000 /dev/zero >"$D/pipe$l"; bad=0 # the pipe is full
for args in "cap set 150kW" "cap set 140kW" "job start 1 n01" "backup $D/b"; do echo "\$ wattlease $args"; timeout 25 "$WL" $args 2>&1; rc=$?; echo "  [exit $rc]"; [ $rc = 0 ] || bad=1; done
try root list; try status; try history --limit 3
kill -CONT "${!v}"; exit $bad
