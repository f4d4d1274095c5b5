#!/bin/bash
# On 0.2.0, a machine is powered down, said to be off and removed, and leaves the site with its key. The cluster is upgraded.
# Right (security.md, Limits: "Revoke it, before or after the removal"): `node revoke-key` ends its key, and an agent with that key is ignored.
# Wrong (8c6eea0): it is refused with exit 1 ("not registered"), and the key still has a floor reserved when it is used. The same goes for every node removed before the upgrade.
# CONTROL=1 removes the node after the upgrade.
NEW=$WL WL=$FORMAT2 NODES='n[01-65]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-64]'; sleep 8
remove() { wl node off n65 --timeout 30s && wl node remove n65 || exit 2; }
[ -n "${CONTROL:-}" ] || remove
for n in 1 2 3; do stop root$n; done; WL=$NEW; for n in 1 2 3; do root $n; done
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent 'n[01-64]'; sleep 3
wl confirm --yes --no-wait >/dev/null && within 20 status_is '.answering == 64' || unfit "the upgraded cluster serves no node"
[ -z "${CONTROL:-}" ] || remove
try node revoke-key n65; agent n65 2; sleep 3; try status
! wl status | grep -q node_heard_
