#!/bin/bash
# n01's key is rotated. Later every root's disk is lost with no backup, and the cluster is created again from its
# directory, as roots.md says ("neither"). Then n01's key leaks, and an admin revokes it: "enforced", exit 0.
# Revisions began again at 1, so the revocation's serial is under the leaked key's, and the key is believed again at once.
# Right: n01 is at its floor, with a warning, until it has a new key. CONTROL=1 keeps the roots' disks.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'
for i in $(seq 60); do wl cap set $((180 + i % 2))kW --no-wait >/dev/null; done # the cluster has some history
(umask 077; wl node rotate-key n01 >"$D/k") && mv "$D/k" "$D/c/nodes/n01.key"; agent n01 1; sleep 3
for n in 1 2 3; do stop root$n; done
[ -z "$CONTROL" ] && rm -r "$D"/data-? "$D/c/roots/created"
for n in 1 2 3; do root $n --create $(first_cap); done; confirm; sleep 25
try node revoke-key n01; sleep 10
wl device show n01; wl node list n01; wl status | grep warning
[ "$(wl device show n01 --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0]["setting_w"])')" = 1200 ]
