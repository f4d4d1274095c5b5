#!/usr/bin/env bash
# The cap falls gently over nodes on BMCs, for 30 s, and one BMC is silent. No limit may be written more than 12 times, which is the budget for any one minute.
# The bug: the others followed every step of the ramp, about once a second. With no silent BMC they take 3 writes.
source "$(dirname "$0")/../lib/lib.sh"
export WATTLEASE_MOCK=$D/mock
limits_are() { [ "$(wl device mock show --json | jq "map(.limit_w // 3100) | add $1")" = true ]; }
bg mock "$WL" device mock --nodes "$NODES" --demand 2.9kW; within 10 test -s "$D/mock/redfish.yaml" || unfit "no mock"
CAP=150kW roots --type "name=bmc nodes=$NODES min=1.2kW max=3.1kW device=redfish mode=enforce"
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --redfish "$D/mock/redfish.yaml" --listen "$NET.20:0"
within 40 limits_are '| . > 145000 and . <= 150000' || unfit "the limits do not reach the cap"
[ -n "${CONTROL:-}" ] || { wl device mock set n09 --fault silent && within 40 status_is '.answering == 63'; } || unfit "no BMC is silent"
wl device mock show --json >"$D/before"
wl cap set 100kW --ramp 100kW/min || unfit "no lowering"
within 45 limits_are '<= 100000' || exit 1
most=$(wl device mock show --json | jq --slurpfile before "$D/before" '[to_entries[] | .value.writes - $before[0][.key].writes] | max')
echo "the busiest BMC took $most writes"; ((most <= 12))
