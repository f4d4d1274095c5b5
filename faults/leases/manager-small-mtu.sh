#!/bin/bash
# Needs root. Manager 1's link silently drops packets of over 1,100 bytes; manager 2 is well. Two agents serve 64 nodes each.
# With OWN=1 MTU=600, each node has its own agent; then a floor was still not enforced after 10 s, in 1 of 2 runs.
# Then manager 2 restarts, as in an upgrade, and a floor is changed.
# Right: "A manager ... loses messages: its work goes to a better one in about a second" (docs/reference/promises.md), and `status` names it.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.61.1 NODES='n[001-128]' CAP=250kW; . "$(dirname "$0")/../lib/lib.sh"
bg room unshare -n sleep 200; sleep 0.3; far=(nsenter -t "$PID_room" -n)
ip link set lo up; ip link add st-a type veth peer name st-b netns "$PID_room"; ip link set st-a up
for a in 1 2 3 10 20; do ip addr add $NET.$a/24 dev st-a; done; "${far[@]}" sh -c "ip link set st-b up; ip addr add $NET.11/24 dev st-b"
roots --enclave-size 64; bg manager1 "${far[@]}" "$WL" manager --id 1 --listen $NET.11:0; bg manager2 "$WL" manager --id 2 --listen $NET.10:0
if [ -n "$OWN" ]; then for i in $(seq -w 128); do agent n$i; done; else agent 'n[001-064]'; agent 'n[065-128]'; fi
sleep 6; echo "before: settings of $(sum) W"
"${far[@]}" ip link set st-b mtu ${MTU:-1100}; sleep 5; echo "with the small MTU: $(sum) W"
crash manager2; sleep 1; bg manager2 "$WL" manager --id 2 --listen $NET.10:0; sleep 20; s=$(sum); echo "20 s after manager 2 came back: $s W"
try floor set 'n[001,128]' 1.3kW --wait 10s | tee "$D/floor"; wl status | grep -E '^(nodes|managers|warning)'; wl history --who 'the cluster' | grep -c takeover
# The one warning must name the manager. With OWN=1 it served well until the floor changed, and is found out when it is next tried.
for _ in {1..20}; do wl status | grep '^warning' >"$D/warnings"; grep -q manager_misses_nodes "$D/warnings" && break; sleep 0.5; done
((s > 240000)) && grep -qF '[exit 0]' "$D/floor" && grep -q 'manager 1 at .*manager_misses_nodes' "$D/warnings" && (($(wc -l <"$D/warnings") == 1))
