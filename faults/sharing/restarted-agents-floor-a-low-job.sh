#!/bin/bash
# Steady demand on bmc devices. The agent of 48 nearly idle nodes is restarted at once, as in an upgrade.
# Right (C13: nodes keep their settings through "an agent's quick restart, on slow devices too"): a low job on other nodes keeps most of its watts. CONTROL=1 restarts nothing.
# Wrong: the new run counts as wanting its highest setting until it has readings, so the low job is cut to its floor, and busy nodes lose 600W each.
# shellcheck source=/dev/null disable=SC2034
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
light() { bg light "$WL" node --name 'n[001-048]' --listen "$NET.21:7401" --demand 1.3kW; }
low() { wl device show 'n[097-128]' --json | jq 'map(.setting_w) | add / length | round'; }
CAP=280kW roots --device "${DEVICE:-bmc}" --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
light; bg busy "$WL" node --name 'n[049-128]' --listen "$NET.22:7401" --demand 3.1kW; sleep 3
wl job start k 'n[097-128]' --priority low || exit 2; sleep 15; before=$(low); ((before > 1950)) || exit 2
[ -n "${CONTROL:-}" ] || { stop light; light; }
for ((end = SECONDS + 10; SECONDS < end; )); do low; sleep 0.2; done >"$D/seen"; xargs <"$D/seen"; least=$(sort -n "$D/seen" | head -1)
echo "the low job had $before W a node, and then as little as $least W"; ((least > 1700))
