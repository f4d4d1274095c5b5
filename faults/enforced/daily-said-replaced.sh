#!/bin/bash
# On bmc devices, a daily limit with a ramp is added a minute after its hours, with a start in the past. Its ramp is still rising, and the first
# step of that marks the change as replaced. Nobody changed anything, and the limit stays and will hold tomorrow.
# Right: the history does not say that it was replaced before it took effect. CONTROL=1 adds it within its hours.
. "$(dirname "$0")/../lib/lib.sh"
CAP=130kW; up --device bmc; wl job start a "$NODES" >/dev/null; sleep 5
hours=$(date -u -d '-62 min' +%H:%M)-$(date -u -d "${CONTROL:+1 hour} -1 min" +%H:%M)
try limit add night 90kW --daily "$hours" --zone UTC --ramp 10kW/min --from "$(date -u -d yesterday '+%F %H:%M')"
sleep 5; try limit list; wl history --limit 1 | tee "$D/said"; ! grep -q replaced "$D/said"
