#!/bin/bash
# Four sound, busy nodes of 2.6kW to 3.1kW are as slow as `redfish`, and their sensors have an `error` of 2%. `node test` is run on them, under a steady load.
# Right (quarantine.md): they pass. "A noisy sensor on a narrow range needs longer."
# Wrong: the agent needs longer to average than its manager holds a job for, so each try is broken off and begun anew. CONTROL=1: an `error` of 0.5%.
# shellcheck source=/dev/null
NODES='n[1-4]'; . "$(dirname "$0")/../lib/lib.sh"
error=0.02; [ -z "${CONTROL:-}" ] || error=0.005
CAP=13kW roots --min "${MIN:-2.6kW}" --device "${DEVICE:-write=2s,settle=6s,sample=2s,window=1s,error=$error,bias=0.01,flag=false,writes_per_min=6}"
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; all_answer
within 60 settings_are '> 12000' || unfit "the load does not get its watts"
[ -z "${RAMP:-}" ] || wl ramp set "$RAMP" || unfit "no ramp"
(while :; do echo "$SECONDS $(wl device show --json | jq -c 'map(.setting_w)')"; sleep 1; done >"$D/settings") &
began=$SECONDS; wl node test "$NODES" --wait "${WAIT:-200}s"; verdict=$?
echo "after $((SECONDS - began)) s"; uniq -f 1 "$D/settings" | head -n 60; wl node list; exit $verdict
