#!/usr/bin/env bash
# A limit of 100kW is removed, and rises at 600kW/min under a lowered cap. Its name is then given to a limit of 180kW for tomorrow, with a slow ramp.
# Right: the old rise is over within 15 s, and tomorrow's limit holds nothing back today, so the cap of 190kW is the ceiling once it is put back.
# Wrong: the old rise goes on at the new limit's rate, so the machine is held near 110kW for over an hour. CONTROL=1 takes another name.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up
ceiling() { wl status --json | jq .ceiling_w; }
wl limit add dr 100kW --ramp 600kW/min && wl cap set 104kW && wl limit remove dr || exit 2
for _ in {1..50}; do (($(ceiling) == 104000)) && break; sleep 0.2; done
try limit add "dr${CONTROL:+2}" 180kW --from +20h --for 1h --ramp 1kW/min
sleep 15; try cap set 190kW; try limit list
(($(ceiling) == 190000))
