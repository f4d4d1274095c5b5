#!/bin/bash
# Needs root. A machine with 7 nodes gets another IP address while its agent runs, on the default `:7401`. Its manager follows at once.
# 10 s later, with all well, that manager is stopped. A second one is ready.
# 541ef50: the successor calls the old address, and those nodes are at their floors for over 3 s. `node list` has the old address too.
# Right: in a takeover "no setting changes". With CONTROL=1 the address stays.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.61.1 NODES='n[001-256]'; . "$(dirname "$0")/../lib/lib.sh"
bg room unshare -n sleep 100; sleep 0.3; far=(nsenter -t "$PID_room" -n)
ip link set lo up; ip link add near type veth peer name far netns "$PID_room"; ip link set near up
for a in 1 2 3 11 12 20; do ip addr add $NET.$a/24 dev near; done; "${far[@]}" sh -c "ip link set far up; ip addr add $NET.30/24 dev far"
CAP=600kW; roots; for m in 1 2; do bg manager$m "$WL" manager --id $m --listen "$NET.1$m:0"; done
agent 'n[001,009-256]'; bg few "${far[@]}" "$WL" node --name 'n[002-008]' --demand 2.5kW; sleep 4
field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[0][sys.argv[1]])' "$1"; }
[ -n "$CONTROL" ] || "${far[@]}" sh -c "ip addr del $NET.30/24 dev far; ip addr add $NET.31/24 dev far"
sleep 10; echo "n002 is set to $(wl device show n002 --json | field setting_w) W, and listed at $(wl node list n002 --json | field address)"
crash "manager$(wl device show n002 --json | field manager)"; sleep 4
setting=$(wl device show n002 --json | field setting_w); echo "4 s after its manager stopped: $setting W"
((setting > 2000))
