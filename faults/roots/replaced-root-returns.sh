#!/bin/bash
# Needs root. Root 3's machine is cut off, taken for dead, and replaced at a new address. It then comes back, but reaches only one other root,
# while that one is cut from the rest. Each pair of machines calls itself a majority of three.
# Right: only one pair saves changes, and the lowering that was saved stays. CONTROL=1 stops the old machine's root.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.64.1; . "$(dirname "$0")/../lib/lib.sh"
ip link set lo up; ip link add hub type bridge; ip link set hub up; ip addr add $NET.10/24 dev hub
for m in 1 2 3 4; do
	bg ns$m unshare -n sleep 200; sleep 0.2; v=PID_ns$m; ip link add port$m type veth peer name eth0 netns "${!v}"; ip link set port$m master hub up
	nsenter -t "${!v}" -n sh -c "ip link set lo up; ip addr add $NET.$m/24 dev eth0; ip link set eth0 up"
done
on() { local v=PID_ns$1; shift; nsenter -t "${!v}" -n "$@"; }
root() { local n=$1 v=PID_ns$1; shift; bg "root$n" nsenter -t "${!v}" -n "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
CAP=190kW; roots; sleep 2
ip link set port3 nomaster; [ -z "$CONTROL" ] || stop root3; sleep 3
copy moved; listed "$D/moved" $NET.{1,2,4}; wl root replace --id 3 --data "$D/data-4" --cluster "$D/moved" || exit 2
bg root4 nsenter -t "$PID_ns4" -n "$WL" root --id 3 --data "$D/data-4" --cluster "$D/moved"; sleep 6
wl root list --cluster "$D/moved" | grep -qE '^3 .*(follower|leader)' || exit 2
ip link add room type bridge; ip link set room up; for m in 2 3; do ip link set port$m master room; done; sleep 12
saved=0
on 1 "$WL" cap set 100kW --no-wait --cluster "$D/moved" && ((++saved))
on 2 "$WL" cap set 180kW --no-wait --timeout 5s && ((++saved))
echo "$saved changes were saved"; ((saved == 1)) || exit 1
for m in 2 3; do ip link set port$m master hub; done; [ -n "$CONTROL" ] || stop root3; sleep 5
try root list --cluster "$D/moved"; wl cap --cluster "$D/moved" | grep '^cap  *100kW' && [ "$(wl root list --cluster "$D/moved" | grep -cE 'follower|leader')" = 3 ]
