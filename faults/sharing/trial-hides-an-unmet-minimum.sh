#!/bin/bash
# 16 devices ignored their limits and are on trial while their job idles, which reserves 30kW. A job with a minimum of 2.2kW then starts on the other nodes, which can have 1.67kW.
# Right (operating.md): the minimum is met or refused, or status warns of it. CONTROL=1 starts the job before the other idles.
# Wrong: `job check` passes, the start is "enforced", and status has no warning.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n14,1.2kW\n300,1.2kW\n' >"$D/trace"
CAP=130kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; sleep 25 & idle=$!
sleep 5; wl device hold 'n[01-16]' 3.1kW; sleep 5; wl status | grep -q devices_departing || exit 2
[ -n "${CONTROL:-}" ] || wait $idle
try job check 'n[17-64]' --want 2.1kW
wl job start j 'n[17-64]' --priority high --min 2.2kW || exit 0
sleep 15; lowest=$(wl device show 'n[17-64]' --json | jq 'map(.setting_w) | min')
wl status | tee "$D/status"; wl why j; wl why n01; wl node list | head -4; echo "the lowest setting of the job is $lowest W"
((lowest >= 2200)) || grep -q minimums_unmet "$D/status"
