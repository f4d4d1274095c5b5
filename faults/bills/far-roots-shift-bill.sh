#!/bin/bash
# Needs root and /dev/net/tun. All roots are 300 ms from the manager and the agents each way, which promises.md allows. Notices are sent from the leader's machine, and so are exact.
# 64 nodes draw 1.2 kW, then 3 kW for the 5.2 s of job 1 (over 100 samples), and then 1.2 kW again. Their floors are 3 kW, so nothing throttles them.
# Right (past.md): within 1% of what the nodes drew between the job's dates, or a gap. Wrong: 2 to 3% less, with no gap. A root dates a tally by its arrival, so it bills a period that is earlier by the delay.
# CONTROL=1 leaves the delay out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
NET=10.62.1; . "$(dirname "$0")/../lib/lib.sh"
delay=${DELAY:-0.3}; [ -z "${CONTROL:-}" ] || delay=0
ip link set lo up
bg line python3 -c '
import collections, fcntl, os, select, struct, sys, time
tuns = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
for i, t in enumerate(tuns): fcntl.ioctl(t, 0x400454ca, struct.pack("16sH", b"t%d" % i, 0x1001))
queue = collections.deque()
while True:
    for t in select.select(tuns, [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)[0]:
        queue.append((time.monotonic() + float(sys.argv[1]), sum(tuns) - t, os.read(t, 2048)))
    while queue and queue[0][0] <= time.monotonic():
        try: os.write(*queue.popleft()[1:])
        except OSError: pass' "$delay"
bg ns unshare -n sleep 300; sleep 2; far=(nsenter -t "$PID_ns" -n)
ip addr add $NET.10/24 dev t0 && ip addr add $NET.20/24 dev t0 && ip link set t0 up && ip link set t1 netns "$PID_ns" || exit 2
"${far[@]}" sh -c "ip link set lo up; for n in 1 2 3; do ip addr add $NET.\$n/24 dev t1; done; ip link set t1 up"
wl() { "${far[@]}" "$WL" "$@"; }
root() { local n=$1; shift; bg "root$n" "${far[@]}" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
printf '0,1200\n14,3000\n19.7,1200\n1000,1200\n' >"$D/trace"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
launched=$(date -u +%FT%T.%3NZ) # the trace begins between this and the first line of the agent's log
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"
until grep -q 'agent started' "$D/agent.log"; do sleep 0.01; done; sleep 14 & rise=$!
wl floor set "$NODES" 3kW --wait 12s >/dev/null || exit 2; wait $rise
wl job start 1 "$NODES" --account a >/dev/null || exit 2; sleep 5.2; wl job end 1 >/dev/null || exit 2; sleep 12
wl job show 1 --json | python3 -c 'import json, sys
from datetime import datetime
j, began = json.load(sys.stdin), [datetime.fromisoformat(t.replace("Z", "+00:00")).timestamp() for t in sys.argv[1:]]
ended = datetime.fromisoformat(j["ended"].replace("Z", "+00:00")).timestamp()
late = [max(ended - t - 19.7, 0) for t in began] # on a crowded host the end notice comes after the fall, and the job truly draws less
least, most = (64 * (3000 * j["measured_s"] - 1800 * s) for s in late)
print(j["energy_j"], "J in", j["measured_s"], "s, with a gap of", j["gap_s"], f"s; it drew {least:.0f} to {most:.0f} J, and ended {late[1]:.2f} to {late[0]:.2f} s after the fall")
sys.exit(not 0.99 * least <= j["energy_j"] <= 1.01 * most and j["gap_s"] == 0)' "$launched" "$(sed -n '1s/^time=\([^ ]*\) .*/\1/p' "$D/agent.log")"
