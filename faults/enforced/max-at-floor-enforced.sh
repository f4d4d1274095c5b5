#!/bin/bash
# 8 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. They have a floor of 2kW, and
# `node set --max 2kW` pins them to it. It prints "enforced" and exits 0, while they go on drawing 3.1kW.
# Right (S4, C26): it waits and exits 5, as it does when the floor is 1.9kW (CONTROL=1).
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device "${DEVICE:-ideal}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 4
wl floor set 'n[01-08]' "$([ -n "$CONTROL" ] && echo 1.9kW || echo 2kW)" >/dev/null || exit 2; sleep 2
wl device hold 'n[01-08]' 3.1kW >/dev/null; sleep 2; wl status | grep devices_departing && exit 2
wl node set 'n[01-08]' --max 2kW --wait 6s; code=$?; sleep 3
most=$(wl node list 'n[01-08]' --json | python3 -c 'import json, sys; print(max(n["draw_w"] for n in json.load(sys.stdin)))') || exit 2
echo "exit $code; the highest draw of the 8 is $most W"
((code == 5 || most <= 2100))
