#!/bin/bash
# Needs root. Root 3 is 200 ms away each way (DELAY), within the 300 that docs/promises.md allows. It is a follower, as `status` and both other roots say.
# `root list` gives it 1 s for three round trips, calls it missing, and advises starting or replacing it.
# Right: it is listed as a follower. CONTROL=1 makes it 100 ms away.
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
up; sleep 8
wl status | grep '^roots' | tee "$D/said"; grep -qE '3 (follower|leader)' "$D/said" || exit 2
try root list | tee "$D/said"
! grep -q missing "$D/said"
