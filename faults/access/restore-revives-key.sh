#!/bin/bash
# After a backup, n01's key leaks and is revoked. The backup is restored by the runbook. The agent with the revoked key gets
# a lease again, and nothing warns. Right: n01 stays at its floor, or at least status asks that the keys be checked.
# CONTROL=1 revokes before the backup.
. "$(dirname "$0")/../lib/lib.sh"
setting() { wl device show n01 --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0]["setting_w"])'; }
CAP=190kW; up
[ -n "$CONTROL" ] && try node revoke-key n01; wl backup "$D/b" >/dev/null; [ -z "$CONTROL" ] && try node revoke-key n01
echo "n01 is at $(setting) W"
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done; wl circuit confirm; wl limit confirm; sleep 25
echo "after the restore n01 is at $(setting) W"; wl status | grep '^warning.*key' && [ "$(setting)" = 1200 ]
