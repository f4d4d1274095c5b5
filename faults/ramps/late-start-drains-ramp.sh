#!/bin/bash
# Under `ramp set 60kW/min`, far under the cap, a light job of 1.4kW a node has just ended, and the next draws 3kW. Its start notice comes late, as when a
# reconciliation finds it. No demand changes, yet its nodes are cut to the last job's level, and need 90 s to come back.
# Right (J1, "notices are hints"; limits.md: only a node that has dipped is held): 5 s later they have 2.8kW each. CONTROL=1 announces no earlier job.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,1.4kW\n10,3kW\n600,3kW\n' >"$D/trace"
roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 3
[ -n "${CONTROL:-}" ] || wl job start light "$NODES" >/dev/null || exit 2
sleep 5; wl job end light >/dev/null; sleep 12; wl ramp set 60kW/min >/dev/null 2>&1 || exit 2; sleep 2; before=$(($(sum) / 64)); ((before >= 2900)) || exit 2
wl job start heavy "$NODES" >/dev/null || exit 2; sleep 5; after=$(($(sum) / 64))
echo "its nodes had $before W each, and have $after W"; ((after >= 2800))
