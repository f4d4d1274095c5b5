#!/bin/bash
# One real node enforces. Eight more have agents that were given no mode, so they are simulated and may be real machines that nothing caps. A limit of 15kW is added.
# Right: `limit show` does not prove the limit from those made-up readings, `why` names the simulation, and `status` does not say that the devices ignored their grants.
# Wrong: the limit was "met", with 0 s over and 0 s unmeasured, while `status` says that it is not in force. CONTROL=1 tells the agents to simulate, and expects that proof.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
meter r1 caps; CAP=40kW cluster 1 enforce --boot 1.2kW; all_answer
wl node add 's[1-8]' --min 1.2kW --max 3.1kW --no-wait >/dev/null && wl node-key 's[1-8]' >/dev/null || exit 2
bg simulated "$WL" node --name 's[1-8]' --listen "$NET.40:0" ${CONTROL:+--simulate}; all_answer; sleep 4
wl limit add dr 15kW --for 1h --wait 10s; enforced=$?; sleep 8
wl status | tee "$D/status"; wl why s1 | tee "$D/why"; wl limit show dr | tee "$D/proof"
proves() { grep -qE '^met +(at|after)' "$D/proof" && grep -qE '^unmeasured +0s' "$D/proof"; }
[ -z "${CONTROL:-}" ] || { proves; exit; }
((enforced == 5)) && grep -q simulated_by_default "$D/status" || exit 2
! proves && grep -q simulat "$D/why" && ! grep -qE 'ignored? their grants|obeyed for long enough' "$D/status"
