#!/bin/bash
# A cluster of 0.6.0, in $FORMAT6, has 16 nodes of 64 that keep their settings, a load that reads 1kW with a fallback of 20kW, and a limit of 120kW for next month.
# Its roots are upgraded one at a time. No load rises, and nobody changes anything.
# Right (CHANGELOG.md has no step for this, and names only a load or a hold that "takes the room"): the nodes keep their 190kW. Or else the changelog's table gives the step.
# Wrong: 0.6.0 called the limit enforced by the load's reading, and findPromises promises it room by the fallback. At the switch of formats all 64 nodes are cut to 100kW, for a month.
# CONTROL=1 adds the same limit after the upgrade. It is then pending, and cuts nobody.
# shellcheck source=/dev/null
NEW=$WL WL=${FORMAT6:?}; source "$(dirname "$0")/../lib/lib.sh"
later() { wl limit add outage 120kW --from +720h --for 2h "$@"; }
CAP=191kW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3kW; all_answer
{ wl node set 'n[01-16]' --when-cut-off keep && wl load set cooling 1kW --ttl 1h --fallback 20kW; } >/dev/null || unfit "no hold or no load"
[[ ${CONTROL:-} ]] || later || unfit "the limit is not enforced"
within 30 settings_are '> 185000' && throughout 5 settings_are '> 185000' || unfit "the nodes have no watts"
WL=$NEW; for n in 1 2 3; do within 30 wl root can-stop $n &>/dev/null || unfit "root $n cannot stop"; stop "root$n"; root $n; sleep 2; done
[[ -z ${CONTROL:-} ]] || { sleep 5; later --no-wait || unfit "no limit"; }
throughout 20 settings_are '> 180000'; right=$?
sleep 5; wl status; echo "the settings are $(sum) W, and were 190000 W"; exit $right
