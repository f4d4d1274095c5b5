#!/bin/bash
# 8 devices ignore their grants and draw 3.1kW; `status` names them. `node set --max 2kW` on those 8 prints "enforced" and exits 0, while they draw 3.1kW.
# Only caps, limits and readings are checked against devices that depart (overview/stamp.go, Progress).
# Right (S4: "every node concerned obeys the change"): it waits and exits 5, as `cap set` does. CONTROL=1 holds no device.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 3
[ -n "${CONTROL:-}" ] || wl device hold 'n[01-08]' 3.1kW >/dev/null; sleep 4
wl node set 'n[01-08]' --max 2kW --wait 6s; code=$?; sleep 2
read_most() { most=$(wl node list 'n[01-08]' --json | jq -e 'map(.draw_w) | select(length == 8 and all) | max'); }
within 10 read_most || exit 2
echo "exit $code; the highest draw of the 8 is $most W"
((code == 5 || most <= 2000))
