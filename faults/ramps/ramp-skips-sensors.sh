#!/bin/bash
# Eight devices ignore their grants and are named for it. They can jump to their highest settings at any moment, so no ramp bounds the draw.
# Right (enforced: every node concerned obeys): `ramp set` waits and exits 5, as a cap does. CONTROL=1 leaves the devices sound, and it is enforced.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; up; want=0
[ -n "$CONTROL" ] || { wl device hold 'n[01-08]' 3.1kW >/dev/null || exit 2; want=5; }
sleep 4
wl ramp set 10kW/min --wait 6s; (($? == want))
