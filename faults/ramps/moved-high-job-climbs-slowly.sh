#!/bin/bash
# No fault. Under `ramp set`, a high job on 32 `bmc` nodes has drawn a steady 3.1kW each, beside a throttled low job. Its nodes are moved to another enclave; HOW=floor
# lowers their floors from 3kW instead. They fall to about 1.2kW, the low job gets their watts, and they need 15 to 20 s to climb back, as if the job were new.
# Right (limits.md: "Nodes that move get their watts back at once"; C11): after 9 s they have 2.9kW each. CONTROL=1 sets no ramp.
export NODES='n[001-192]'
. "$(dirname "$0")/../lib/lib.sh"
CAP=400kW roots --enclave-size 96 --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 3
high() { wl device show 'n[001-032]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)) // 32)'; }
{ wl job start filler 'n[033-192]' --priority low && wl job start urgent 'n[001-032]' --priority high; } >/dev/null || exit 2
[ "${HOW:-}" != floor ] || wl floor set 'n[001-032]' 3kW >/dev/null || exit 2; sleep 7
[ -n "${CONTROL:-}" ] || wl ramp set 60kW/min >/dev/null || exit 2; sleep 3; before=$(high); ((before >= 3000)) || exit 2
if [ "${HOW:-}" = floor ]; then wl floor set 'n[001-032]' 1.2kW --no-wait; else wl node move 'n[001-032]' e002 --no-wait; fi >/dev/null || exit 2
sleep 9; after=$(high); echo "the high job had $before W a node, and has $after W"; ((after >= 2900))
