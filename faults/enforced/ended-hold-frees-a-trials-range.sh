#!/bin/bash
# Nodes have `reclaim_after: 5s`. Sixteen stuck devices are on trial while their job idles. Their agents hang, the manager is replaced, and then their hold ends.
# Right (device.md: a trial outlasts silence and a takeover): the devices' settings never pass the cap of 130kW. CONTROL=1 has a hold that never ends.
# Wrong: the new manager hands their range out before the roots set it aside again, so the devices are set to 160kW for up to a second.
# shellcheck source=/dev/null disable=SC2034,SC2154
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n14,1.2kW\n300,1.2kW\n' >"$D/trace"; hold=5s; [ -z "${CONTROL:-}" ] || hold=never
CAP=130kW; roots --device inband --reclaim-after $hold; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
sleep 5; bg second "$WL" manager --id 2 --listen "$NET.11:0"; wl device hold 'n[01-16]' 3.1kW; sleep 20
kill -STOP "$PID_stuck"; sleep 6; (($(sum) <= 130000)) || exit 2; crash manager
most=$(for ((end = SECONDS + 18; SECONDS < end; )); do wl device show --json | jq 'map(.setting_w) | add'; done | sort -n | tail -1)
echo "the devices were set to as much as $most W, under a cap of 130000 W"; ((most <= 130000))
