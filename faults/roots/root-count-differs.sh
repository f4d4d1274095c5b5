#!/bin/bash
# Needs root. A site goes from 5 roots to 3 by editing cluster.yaml host by host, and has so far restarted only root 1.
# Then the link between two rooms fails: roots 1-2 are in one and roots 3-5 in the other, each with a manager and 64 nodes.
# Right: a root refuses a list of another length than its data or its peers have; or else only one root leads, the cap holds
# and a saved lowering stays.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.61.1 FAR=10.61.2; . "$(dirname "$0")/../lib/lib.sh"
bg room unshare -n sleep 200; sleep 0.3; far=(nsenter -t "$PID_room" -n)
ip link set lo up; ip link add st-a type veth peer name st-b netns "$PID_room"; ip link set st-a up
for a in 1 2 10 20; do ip addr add $NET.$a/16 dev st-a; done
"${far[@]}" sh -c "ip link set lo up; ip link set st-b up; for a in 3 4 5 10 20; do ip addr add $FAR.\$a/16 dev st-b; done"
wl init "$D/c" --nodes 'n[001-128]' --cap 250kW --enclave-size 64 --roots $NET.1,$NET.2,$FAR.3,$FAR.4,$FAR.5 >/dev/null
root 1 --create $(first_cap); root 2 --create $(first_cap); for n in 3 4 5; do bg root$n "${far[@]}" "$WL" root --id $n --data "$D/data-$n" --create $(first_cap); done
bg manager1 "$WL" manager --id 1 --listen $NET.10:0; agent 'n[001-064]' 1
bg manager2 "${far[@]}" "$WL" manager --id 2 --listen $FAR.10:0
bg agent2 "${far[@]}" "$WL" node --name 'n[065-128]' --listen $FAR.20:0 --demand 2.5kW
wl token whoami --timeout 30s >/dev/null; sleep 3
copy three; listed "$D/three" $NET.1 $NET.2 $FAR.3
stop root1; root 1 --cluster "$D/three" --mark "$D/c/roots/mark-1"; sleep 4
kill -0 "$PID_root1" 2>/dev/null || { tail -n 1 "$D/root1.log"; exit 0; }
wl status | grep -E '^(cap|roots|warning)'
"${far[@]}" ip link set st-b down; sleep 12
echo "--- the first room"; wl root list | head -n 3; wl status | head -n 1
echo "--- the second room"; "${far[@]}" "$WL" root list | tail -n 4 | head -n 3; "${far[@]}" "$WL" status | head -n 1
s=$(sum); echo "settings of $s W under a cap of 250000 W"
try cap set 240kW; echo "in the second room, which has the true majority:"; "${far[@]}" "$WL" cap set 200kW --reason "utility request"; saved=$?
"${far[@]}" ip link set st-b up; sleep 10; echo "--- the link is back"; wl root list; wl status | grep -E '^(cap|roots|warning)'
wl history --limit 3; grep -h -m1 -A1 '^panic' "$D"/root?.log
((s <= 250000)) && { ((saved != 0)) || wl cap | grep -q '^cap *200kW'; }
