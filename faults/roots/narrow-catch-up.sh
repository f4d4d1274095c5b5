#!/bin/bash
# Needs root. Root 3 is behind a link of 20 Mbit/s (RATE). While it is down, 3.5 MB of job lists are saved, which that link carries in 1.4 s. It comes back just before
# the leader stops. The next one sends the same 1 MB again at every heartbeat, and the link's queue drops what is new, so each MB costs about ten.
# No root serves until root 3 has it all, and the nodes fall to their floors.
# Right: a majority with intact disks goes on within a second or two of copying that. CONTROL=1 saves no lists.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.63.1; . "$(dirname "$0")/../lib/lib.sh"
bg room unshare -n sleep 200; sleep 0.3; far=(nsenter -t "$PID_room" -n)
ip link set lo up; ip link add near type veth peer name far netns "$PID_room"; ip link set near up
for a in 1 2 10 20; do ip addr add $NET.$a/24 dev near; done
"${far[@]}" sh -c "ip link set lo up; ip link set far up; ip addr add $NET.3/24 dev far"
tc qdisc add dev near root tbf rate "${RATE:-20mbit}" burst 64k latency 20ms
root() { local n=$1 in=(); shift; ((n == 3)) && in=("${far[@]}"); bg "root$n" "${in[@]}" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
sent() { tc -s qdisc show dev near | awk '/Sent/ { print int($2 / 1e6) }'; }
up; stop root3; sleep 1
python3 -c 'import json; print(json.dumps({"jobs": [{"id": str(j), "name": "x" * 220, "nodes": "n%02d" % (j % 64 + 1)} for j in range(140)]}))' >"$D/list"
[ -z "${CONTROL:-}" ] && for i in $(seq 100); do
  curl -sS -o /dev/null --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d "@$D/list"; done
before=$(sent) L=$(leader); : >"$D/root3.log"; root 3
for _ in $(seq 500); do grep -qE 'root=3 phase=(catching-up|trusted)' "$D/root3.log" && break; sleep 0.01; done # until it is admitted, it would wait for the leader's return
stop "root$L"; SECONDS=0 least=$(sum)
until wl cap set 190kW --no-wait --timeout 1s >/dev/null 2>&1 || ((SECONDS > 60)); do s=$(sum); ((s < least)) && least=$s; done
echo "a change was saved after $SECONDS s, and $(($(sent) - before)) MB were sent; settings fell to $least W"
((SECONDS <= 5))
