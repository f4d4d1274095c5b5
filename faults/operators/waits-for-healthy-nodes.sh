#!/bin/bash
# Two devices of 128 ignore their grants, so a lowering rightly waits. The other nodes' jobs swing, as jobs do. Long after those have made room, `status` still says that
# the lowering waits for whole enclaves of healthy nodes.
# Right (operating.md: `status` gives "the nodes that it waits for"): only n[001-002]. CONTROL=1 keeps the others' demand flat.
export NODES='n[001-128]'
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n8,1.4kW\n' >"$D/trace"; demand=(--trace "$D/trace"); [ -z "${CONTROL:-}" ] || demand=(--demand 3.1kW)
CAP=396kW roots --enclave-size 64 --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg steady "$WL" node --name 'n[001-064]' --listen "$NET.20:0"; bg other "$WL" node --name 'n[065-128]' --listen "$NET.21:0" "${demand[@]}"; sleep 6
wl device hold 'n[001-002]' 3.1kW >/dev/null; wl cap set 290kW --no-wait >/dev/null || exit 2; sleep 15
for _ in {1..60}; do wl status | grep ^pending; sleep 0.3; done | sort | uniq -c | tee "$D/seen"; [ -s "$D/seen" ] || exit 2
! grep -vq 'waits for n\[001-002\]' "$D/seen"
