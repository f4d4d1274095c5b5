#!/bin/bash
# An operator's client gives up while its `node off` is on its way, and the change is saved.
# Right: a root logs each operator's change with its actor. 541ef50: it is in the history, and in no root's log. CONTROL=1 waits for the answer.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-16]' 1; agent 'n[17-64]' 2; sleep 4; stop agent1; sleep 7
timeout=500ms; [ "$CONTROL" ] && timeout=10s
try node off 'n[01-16]' --timeout $timeout; sleep 3; wl history --limit 1 | tee "$D/history"
! grep -q 'saved *switch off' "$D/history" || grep -h 'actor=admin.*switch off' "$D"/root?.log
