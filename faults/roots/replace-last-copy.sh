#!/bin/bash
# A lowering is saved on roots 1 and 3 while root 2 is down. Root 1's disk dies, and root 3 stops. Root 1 is started empty and root 2 as it was,
# so root 3 has the only copy, and both others are "recovering". `root replace --id 3`, which "checks first that this is safe", counts them as
# a running majority: it sets the only copy aside and exits 0. The roots then wait for --accept-loss, which goes on without the lowering.
# Right: replace refuses unless a majority of the others has caught up; root 3 then starts, and the cap is 100kW. CONTROL=1 leaves replace out.
. "$(dirname "$0")/../lib/lib.sh"
up
stop root2
try cap set 100kW
stop root3; stop root1; rm -rf "$D/data-1"
root 1; root 2; sleep 2
try root list
[ -z "${CONTROL:-}" ] && try root replace --id 3 --data "$D/data-3"
root 3; sleep 4
try root list
if ! wl cap --timeout 3s >/dev/null 2>&1; then stop root2; root 2 --accept-loss; sleep 2; try history; fi
try cap
wl history | grep -q 'set the cap to 100kW'
