#!/usr/bin/env bash
# Right: a name stays in its circuits while it is removed. So a search by the rack's name finds the jobs that ran on it, `node list` shows its floor, and `node off` frees that.
# Wrong: all three leave the removed node out, and exit 0. CONTROL=1 removes no node.
source "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-08]' rack; agent 'n[09-64]'; sleep 4
wl circuit add rack1 'n[01-08]' 24kW && wl job start crashed n01 && sleep 2 && wl job end crashed || exit 2
[[ -n ${CONTROL:-} ]] || wl node remove n01 || exit 2
wrong=0; sleep 2
try job list --since 1h --nodes rack1 | tee "$D/out"; grep -q ^crashed "$D/out" || wrong=1
try node list rack1 | tee "$D/out"; grep -q ^n01 "$D/out" || wrong=1
stop agentrack
for _ in {1..30}; do sleep 1; wl node off rack1 && break; done
try status | tee "$D/out"; grep -q 'n01: removed' "$D/out" && wrong=1
exit $wrong
