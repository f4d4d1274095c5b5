#!/bin/bash
# As kept-node-taken-for-off-passes-cap: 16 nodes that keep 3.1kW are taken for off, the cap is lowered to 100kW, and they are heard again and told to fall.
# Right (C17: "leases make room within 5 s"): once they are at their floors, the cap is in force and the others share the 23kW that are left. CONTROL=1 uses `reclaim_after: never`.
# Wrong: their former settings stay reserved as floors for good. The cap is "NOT in force" at 76.8kW, and all 48 sound nodes stay at their floors.
source "$(dirname "$0")/../lib/lib.sh"
CAP=198kW; if [ "$CONTROL" ]; then roots --reclaim-after never; else roots --when-cut-off keep; fi
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[17-64]' --listen "$NET.20:0"; bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0"; sleep 8
(($(sum) > 197000)) || exit 2
kill -STOP "$PID_hung"; sleep 3
wl node off 'n[01-16]' --timeout 30s && wl cap set 100kW || exit 2
kill -CONT "$PID_hung"; sleep 25
watts=$(sum); echo "25 s after their return the settings are $watts W"; wl status
((watts > 98000 && watts <= 100000)) && wl status --json | jq -e '.standing == "enforced"'
