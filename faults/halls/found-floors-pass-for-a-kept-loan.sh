#!/bin/bash
# Every node of two halls keeps its setting. 32 nodes of east that were taken for off are heard again, so its floors pass its base by 25kW. The site's roots die, and then east's leader does.
# Right (halls.md: such a hall keeps its loan, and every promise holds for the whole site): the settings stay within the site's 300kW, and east keeps what it had.
# Wrong: the new leader takes the floors above the base for a loan, and leases them once more. CONTROL=1 leaves the leader alone.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster west 2 --when-cut-off keep
wl init "$D/east" --nodes 'east[01-96]' --cap 280kW --roots "$NET.11,$NET.12,$NET.13" --when-cut-off keep >/dev/null; create_roots east || unfit "east does not serve"
bg eastmanager "$WL" manager --cluster "$D/east" --id 1 --listen "$NET.14:0"
bg busy "$WL" node --cluster "$D/east" --name 'east[01-64]' --listen "$NET.15:0" --demand 3kW
sleep 6; at east node off 'east[65-96]' || unfit "the nodes are not off"
admit east 90kW; admit west 90kW; (reach '' 300 30) >/dev/null || unfit "the halls do not borrow"
bg rest "$WL" node --cluster "$D/east" --name 'east[65-96]' --listen "$NET.16:0" --demand 3kW
within 30 status_is '.floors_w > 115000' --cluster "$D/east" || unfit "the nodes are not found"
sleep 8; within 20 settings_are '<= 300000' || unfit "the site makes no room for the floors"
had=$(kw east); at site status; signal KILL site; sleep "${AFTER:-4}"
[ -n "${CONTROL:-}" ] || crash "east$(WATTLEASE_CLUSTER=$D/east leader)"
for ((end = SECONDS + 12; SECONDS < end; )); do wl device show --json | jq -r '[., map(select(.node | startswith("east"))) | map(.setting_w) | add] | @tsv'; sleep 0.2; done >"$D/seen"
at east status; echo "east had ${had}kW. All, and east, then had:"; uniq "$D/seen"
awk -v had="$had" '$1 > 300000 || $2 < (had - 4) * 1000 { wrong = 1 } END { exit wrong || !NR }' "$D/seen"
