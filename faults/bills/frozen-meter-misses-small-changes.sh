#!/bin/bash
# A watched node's ACPI meter freezes at a likely value. Its fans, which only the meter covers, then draw 300W more, and its other parts stay steady.
# Right (J5): the job is billed what the node drew, or has a gap. Wrong: it is billed the frozen reading. CONTROL=1 freezes nothing.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in 1 2 3 4; do gpu r1 $n; done; package r1 0; meter r1
CAP=4kW cluster 1 watch --rest 500W
await 20 'wl status | grep -q "^draw *2\.[78]"' || exit 2
[ -n "${CONTROL:-}" ] || put "$(meterdir r1)" shows=2790000000
put "$(meterdir r1)" demand=500
sleep 10; wl job start j r1 >/dev/null || exit 2; sleep 10
ended j | jq -e '(.energy_j // 0) >= 3000 * .measured_s'
