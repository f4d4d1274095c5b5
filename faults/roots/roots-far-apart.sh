#!/bin/bash
# Needs root. Each root has a network namespace, joined to the others by a delay line. Every packet to or from a root becomes 150 ms late (DELAY), half of what
# docs/reference/promises.md allows, and no lease is lost. Then the leader is restarted. It can never connect to another root again, as a dial is given 250 ms;
# nor can the follower that is restarted 10 s later. No leader is elected, and all nodes stay at their floors for as long as the delay lasts.
# Right: roots a round trip of 300 ms apart connect, and the nodes keep their watts. CONTROL=1 makes packets 100 ms late.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.62.1; . "$(dirname "$0")/../lib/lib.sh"
DELAY=${DELAY:-$([ -z "${CONTROL:-}" ] && echo 0.15 || echo 0.1)}
ip link set lo up
bg line python3 -c '
import collections, fcntl, os, select, signal, struct, sys, time
tuns = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(4)]
for i, t in enumerate(tuns): fcntl.ioctl(t, 0x400454ca, struct.pack("16sH", b"t%d" % i, 0x1001))
delay, queue = [0], collections.deque()
signal.signal(signal.SIGUSR1, lambda *_: delay.append(float(sys.argv[1])))
while True:
    for t in select.select(tuns, [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)[0]:
        queue.append((time.monotonic() + delay[-1], os.read(t, 2048)))
    while queue and queue[0][0] <= time.monotonic():
        p = queue.popleft()[1]
        if p[0] >> 4 == 4: os.write(tuns[p[19] if p[19] < 4 else 0], p)' "$DELAY"
within 30 ip link show t3 &>/dev/null || unfit "the line has not started"; ip addr add $NET.10/24 dev t0; ip addr add $NET.20/24 dev t0; ip link set t0 up
for n in 1 2 3; do bg ns$n unshare -n sleep 200; sleep 0.2; v=PID_ns$n; ip link set t$n netns "${!v}"
  nsenter -t "${!v}" -n sh -c "ip link set lo up; ip addr add $NET.$n/24 dev t$n; ip link set t$n up"; done
root() { local n=$1 v=PID_ns$1; shift; bg "root$n" nsenter -t "${!v}" -n "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
up; L=$(leader)
kill -USR1 "$PID_line"; sleep 8
echo "with the delay: $(sum) W"
for n in $L $((L % 3 + 1)); do stop root$n; root $n; sleep 10; echo "10 s after root $n was restarted: $(sum) W"; done
sleep 10; try root list --timeout 5s; grep -h 'cannot reach' "$D/root$L.log" | tail -n 1
s=$(sum); echo "settings: $s W; the floors are 76800 W"
((s > 150000))
