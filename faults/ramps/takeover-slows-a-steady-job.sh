#!/bin/bash
# Two jobs want 3kW a node under `ramp set 60kW/min`. They dip once, to 2.7kW, and have long regained that when the cap is lowered and cuts them to 2.1kW.
# Their manager is then replaced, and one job gets high priority. Right (C24, limits.md): the sum stays the same, so it takes its share from the other within seconds.
# Wrong: the successor takes the setting that the cap left for the depth of the dip, so the job needs a minute. CONTROL=1 kills the idle manager.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
CAP=200kW roots; for n in 1 2; do bg "manager$n" "$WL" manager --id "$n" --listen "$NET.1$n:0"; done
printf '0,3kW\n12,2.7kW\n13,3kW\n900,3kW\n' >"$D/trace"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 3
wl job start one 'n[01-32]' && wl job start two 'n[33-64]' && sleep 3 && wl ramp set 60kW/min && sleep 40 && wl cap set 135kW || exit 2
sleep 5; n=$(wl enclave list --json | jq '.[0].manager'); [[ -z ${CONTROL:-} ]] || n=$((3 - n))
v=PID_manager$n; kill -9 "${!v}"; wait "${!v}" 2>/dev/null; sleep 3
wl job priority one high || exit 2; sleep 10
has=$(wl device show 'n[01-32]' --json | jq '[.[].setting_w] | add'); echo "after 10 s the high job has $has W of its 96000 W"; ((has >= 92000))
