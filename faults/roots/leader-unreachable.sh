#!/bin/bash
# Needs root. The operator's (or Slurm's) host reaches both followers, but not the leader. The cluster itself is well.
# Right: `cap set` goes through a follower, as the same call by curl does.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.61.1; . "$(dirname "$0")/../lib/lib.sh"
bg desk unshare -n sleep 200; sleep 0.3; desk=(nsenter -t "$PID_desk" -n)
ip link set lo up; ip link add st-a type veth peer name st-b netns "$PID_desk"; ip link set st-a up
for a in 1 2 3 10 20; do ip addr add $NET.$a/24 dev st-a; done; "${desk[@]}" sh -c "ip link set st-b up; ip addr add $NET.99/24 dev st-b"
CAP=190kW; up; l=$(leader); ip rule add from $NET.$l to $NET.99 blackhole
"${desk[@]}" "$WL" cap set 150kW; rc=$?; echo "  [cap set: exit $rc]"
"${desk[@]}" "$WL" status; echo "  [status: exit $?]"
echo "curl, from the same host, through a follower:"
"${desk[@]}" curl -sS -m 10 --noproxy '*' --cacert "$D/c/ca.pem" "https://$NET.$((l % 3 + 1)):7400/v1/cap" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -d '{"cap_w": 140000}'
exit $((rc != 0))
