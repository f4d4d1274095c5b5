#!/bin/bash
# 64 nodes draw 2.5kW each, well under the cap, with floors of 2.4kW and `ramp set 10kW/min`. An operator puts the floors back to 1.2kW.
# The preview says "no job would lose or gain power". No node's demand changes, and no limit is lowered.
# Right: the nodes keep their 160kW (or at least the preview says what they lose). 541ef50: the settings drop to 84kW at once, and need over 7 minutes to return.
# CONTROL=1 leaves the ramp off.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start big "$NODES" >/dev/null; wl floor set "$NODES" 2.4kW >/dev/null; sleep 2
[ "$CONTROL" ] || wl ramp set 10kW/min >/dev/null; sleep 3
echo "settings before: $(sum) W"
wl floor set "$NODES" 1.2kW --dry-run | tee "$D/preview"
wl floor set "$NODES" 1.2kW; sleep 12
after=$(sum); echo "settings 12 s after: $after W"; wl why big
[ "$after" -ge 158000 ] || ! grep -q 'no job would lose' "$D/preview"
