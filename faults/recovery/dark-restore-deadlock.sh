#!/bin/bash
# The site has lost power, and the roots their disks. The roots are restored while all nodes are still dark. `status` says to say `node off`
# for those that are down, and the operator does. From then on no `node on`, `slurm on` or `node add` is ever enforced, so by the manual no node may be
# powered; and the recovery ends only once an agent has been heard, so it never ends. No cap is ever enforced either, and nothing says why.
# Right: `node on` is enforced (its floors fit: 38.4kW under 190kW), or its answer names a command that ends the wait. CONTROL=1 leaves one node powered.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-63]' 1; agent n64 2; sleep 3
wl backup "$D/b" >/dev/null || exit 2
stop agent1; dark='n[01-63]'; [ -z "$CONTROL" ] && { stop agent2; dark=$NODES; }
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done; rebooted
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done; confirm
wl status | grep floors_assumed; wl node off "$dark" --timeout 40s || exit 2
wl node on 'n[01-32]' --wait 30s; code=$?; echo "node on: exit $code"
wl status | grep -E '^(cap|floors|pending|warning)'; ((code == 0))
