#!/bin/bash
# 128 nodes draw 2.5kW each, well under the cap, with `ramp set 10kW/min`. An operator splits their enclave; the preview says that no job would lose power.
# The 64 moved nodes are at their floors for some milliseconds, as promised. But the ramp takes that for a fall of demand, and holds them down for minutes.
# Right (A7, L19): they have their watts back after the move, or the preview says what they lose. CONTROL=1 leaves the ramp off.
NODES='n[001-128]' CAP=390kW; . "$(dirname "$0")/../lib/lib.sh"
up; wl job start big "$NODES" >/dev/null; sleep 2
[ -n "${CONTROL:-}" ] || wl ramp set 10kW/min >/dev/null; sleep 3
echo "settings before: $(sum) W"
wl enclave split e001 other --dry-run | tee "$D/preview"
wl enclave split e001 other || exit 2; sleep 12
after=$(sum); echo "settings 12 s after: $after W"
((after >= 316000)) || ! grep -q 'no job would lose' "$D/preview"
