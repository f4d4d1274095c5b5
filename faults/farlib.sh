# Sourced in place of lib.sh. Each root has a network namespace. Root 3 is DELAY seconds away each way (0.2, or 0.1 with CONTROL=1), and 20 ms more from root 2.
# `at N COMMAND...` runs a command of wattlease on the machine of root N.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.62.1; . "$(dirname "$0")/lib.sh"
DELAY=${DELAY:-$([ -z "${CONTROL:-}" ] && echo 0.2 || echo 0.1)}
ip link set lo up
bg line python3 -c '
import fcntl, heapq, itertools, os, select, struct, sys, time
tuns = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(4)]
for i, t in enumerate(tuns): fcntl.ioctl(t, 0x400454ca, struct.pack("16sH", b"t%d" % i, 0x1001))
queue, count = [], itertools.count()
while True:
    for t in select.select(tuns, [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)[0]:
        p = os.read(t, 2048)
        if p[0] >> 4 == 4: heapq.heappush(queue, (time.monotonic() + (float(sys.argv[1]) + 0.02 * (2 in (p[15], p[19]))) * (3 in (p[15], p[19])), next(count), p))
    while queue and queue[0][0] <= time.monotonic():
        p = heapq.heappop(queue)[2]
        try: os.write(tuns[p[19] if p[19] < 4 else 0], p)
        except OSError: pass' "$DELAY"
sleep 1.5; ip addr add $NET.10/24 dev t0; ip addr add $NET.20/24 dev t0; ip link set t0 up
for n in 1 2 3; do bg ns$n unshare -n sleep 300; sleep 0.3; v=PID_ns$n; ip link set t$n netns "${!v}"
  nsenter -t "${!v}" -n sh -c "ip link set lo up; ip addr add $NET.$n/24 dev t$n; ip link set t$n up"; done
at() { local n=$1 v=PID_ns$1; shift; bg "root$n" nsenter -t "${!v}" -n "$WL" "$@" --id "$n" --data "$D/data-$n"; }
root() { local n=$1; shift; at "$n" root "$@"; }
