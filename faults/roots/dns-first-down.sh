#!/bin/bash
# Needs root. The roots have host names, as in docs/deploying.md. Of two name servers the first dies; the second is well, so
# names still resolve, after resolv.conf's usual 5 s. Then one root restarts, and later another: never more than one is down.
# Right: each rejoins, and the nodes keep their watts.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -nm "$0"
. "$(dirname "$0")/../lib/lib.sh"; ip link set lo up
printf 'nameserver %s\nnameserver %s\n' $NET.53 $NET.54 >"$D/resolv.conf"; mount --bind "$D/resolv.conf" /etc/resolv.conf
dns='import socket, sys
s = socket.socket(type=socket.SOCK_DGRAM); s.bind((sys.argv[1], 53))
while True:
    q, who = s.recvfrom(512); end = q.index(0, 12) + 5; a = q[end - 3] == 1 and q[12:14] == b"\x02r"
    s.sendto(q[:2] + b"\x81\x80\0\1\0" + bytes([a, 0, 0, 0, 0]) + q[12:end] + (b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(sys.argv[2] + "." + chr(q[14])) if a else b""), who)'
bg dns1 python3 -c "$dns" $NET.53 $NET; bg dns2 python3 -c "$dns" $NET.54 $NET; sleep 1
wl init "$D/c" --nodes "$NODES" --cap 150kW --roots r1.site.test:7401,r2.site.test:7402,r3.site.test:7403 >/dev/null
for n in 1 2 3; do root $n --create $(first_cap); done; wl token whoami --timeout 30s >/dev/null; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 3
copy byip; listed "$D/byip" $NET.1:7401 $NET.2:7402 $NET.3:7403 # so that our own questions need no name server
echo "before: settings of $(sum) W"
kill -STOP "$PID_dns1"; TIMEFORMAT='  in %R s'; time python3 -c 'import socket; print("libc still resolves r1:", socket.gethostbyname("r1.site.test"))'
try cap set 149kW
for n in 1 2; do stop root$n; root $n; sleep 30; echo "30 s after root $n restarted: settings of $(sum) W"; wl root list --cluster "$D/byip"; done
s=$(sum); grep -h 'cannot reach' "$D/root2.log" | tail -n 1
kill -CONT "$PID_dns1"; sleep 12; echo "with the first name server back: $(sum) W"; ((s > 140000))
