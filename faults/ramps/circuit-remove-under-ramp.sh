#!/bin/bash
# 128 nodes draw 2.5kW each, well under the cap, with `ramp set 10kW/min`. A circuit over all of them holds nobody back. An operator removes it.
# The preview says "no job would lose or gain power". No node's demand changes, and no limit is lowered.
# Right: the nodes keep their 320kW. 541ef50: the settings drop to the floors at once, and need a quarter of an hour to return.
# CONTROL=1 leaves the ramp off.
NODES='n[001-128]' CAP=390kW; . "$(dirname "$0")/../lib/lib.sh"
up --enclave-size 64; wl job start big "$NODES" >/dev/null; wl circuit add row "$NODES" 350kW >/dev/null; sleep 2
[ "$CONTROL" ] || wl ramp set 10kW/min >/dev/null; sleep 3
wl circuit list; echo "settings before: $(sum) W"
wl circuit remove row --dry-run; wl circuit remove row; sleep 12
after=$(sum); echo "settings 12 s after: $after W"; wl why big
[ "$after" -ge 316000 ]
