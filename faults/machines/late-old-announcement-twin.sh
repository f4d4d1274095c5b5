#!/bin/bash
# Eight agents of the last release ($FORMAT6) are replaced by new ones at another port. The old ones' last announcements reach the roots 2 s late, through a relay.
# Right (C18: reordering costs only time): no machine but the 64 is counted. Wrong: eight twins that do not exist have 9.6 kW reserved for good.
# CONTROL=1: the agents that are replaced are of this version.
. "$(dirname "$0")/../lib/lib.sh"
first=$FORMAT6; [ -z "$CONTROL" ] || first=$WL
CAP=120kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; copy far; listed "$D/far" "$NET".3{1,2,3}
bg relay python3 -c '
import select, socket, sys, threading
def bound(address): s = socket.socket(type=socket.SOCK_DGRAM); s.bind(address); return s
net = sys.argv[1]; out, to = bound((net + ".20", 7403)), {bound((f"{net}.3{n}", 7400)): (f"{net}.{n}", 7400) for n in (1, 2, 3)}
while True:
    for s in select.select(to, [], [])[0]: threading.Timer(2, out.sendto, (s.recv(2048), to[s])).start()' "$NET"
sleep 2; bg first "$first" node --cluster "$D/far" --name 'n[01-08]' --listen "$NET.20:0" --demand 2.5kW; sleep .4; stop first
agent 'n[01-08]' s; sleep 15
wl status | grep -E '^(floors|warning)' | tee "$D/said"; grep -q '^floors *76.8kW' "$D/said"
