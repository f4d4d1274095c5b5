#!/bin/bash
# As cpu-phase-pardons-stuck-gpus, but the node's guard is restarted during the trial, as an upgrade of its package would. The job then has a phase on the processor alone, and goes on.
# Right (promises.md: "each part that passed its limit must be seen held at it"): the cap of 4.2kW still holds then. CONTROL=1 restarts only the agent.
# Wrong: only the guard knew which parts were untested, so the throttled package passes the trial for the GPUs.
# shellcheck source=/dev/null disable=SC2016
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
gpus_draw() { local n; for n in 1 2 3 4; do put "$(gpudir r1 $n)" "shows=${1}000000"; done; }
CAP=4.2kW cluster 2 enforce --rest 200W --boot 780W
await 30 '(($(limits r1 r2) > 3600 && $(limits r1 r2) <= 3800))' || exit 2
gpus_draw 560; await 15 'wl status | grep -q devices_departing' || exit 2; sleep 3
gpus_draw 90; put "$(zonedir r1 0)" demand=120; sleep 10
stop agentr1; [ -n "${CONTROL:-}" ] || { stop guardr1; guard r1 enforce; }; real r1; sleep 8
put "$(zonedir r1 0)" demand=350; sleep 12
gpus_draw 560; most=0
for _ in $(seq 8); do
	s=$((4 * 560 + $(cat "$(zonedir r1 0)/constraint_0_power_limit_uw") / 1000000 + $(limits r2) + 2 * 200)); ((s > most)) && most=$s
	echo "$s W drawn; the cap is $(wl status --json | jq -r .standing)"; sleep 0.3
done; ((most <= 4200))
