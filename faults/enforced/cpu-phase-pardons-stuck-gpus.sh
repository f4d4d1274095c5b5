#!/bin/bash
# Two real nodes share 4.2kW. The GPUs of one ignore their limits, are named, and the other node is cut for them. For 20 s their job uses only the processor, which obeys, and then it goes on.
# Right (as in idle-spell-pardons-stuck-devices): the cap still holds then. CONTROL=1 idles the processor too.
# Wrong: the throttled package passes the trial for the whole node, so 5.6kW is drawn under an "enforced" 4.2kW.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
gpus_draw() { local n; for n in 1 2 3 4; do put "$(gpudir r1 $n)" "shows=${1}000000"; done; }
CAP=4.2kW cluster 2 enforce --rest 200W --boot 780W
await 30 '(($(limits r1 r2) > 3600 && $(limits r1 r2) <= 3800))' || exit 2
gpus_draw 560; await 15 'wl status | grep -q devices_departing' || exit 2; sleep 3
gpus_draw 90; [ -z "$CONTROL" ] || put "$(zonedir r1 0)" demand=120; sleep 20
gpus_draw 560; put "$(zonedir r1 0)" demand=350; most=0
for _ in $(seq 8); do
	s=$((4 * 560 + $(cat "$(zonedir r1 0)/constraint_0_power_limit_uw") / 1000000 + $(limits r2) + 2 * 200)); ((s > most)) && most=$s
	echo "$s W drawn; the cap is $(wl status --json | jq -r .standing)"; sleep 0.3
done; ((most <= 4200))
