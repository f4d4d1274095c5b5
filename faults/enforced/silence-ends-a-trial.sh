#!/bin/bash
# As idle-spell-pardons-stuck-devices, but the agents of the 16 stuck devices hang while their job idles. HOW=max lowers their registered maximum instead.
# Right (promises.md: until it "has obeyed for 5 s"): the cap of 130kW still holds when the job goes on. CONTROL=1 hangs them before it idles.
# Wrong: only a node that answers has its range reserved in a trial, so 160kW is drawn under an "enforced" cap for as long as they are silent.
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n20,1.2kW\n42,3.1kW\n300,3.1kW\n' >"$D/trace"
CAP=130kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; sleep 33 & idle=$!; sleep 42.3 & again=$!
sleep 6; wl device hold 'n[01-16]' 3.1kW; sleep 12; wl status | grep -q devices_departing && (($(sum) <= 130000)) || exit 2
[ "$CONTROL" ] || wait $idle
if [[ $HOW = max && -z $CONTROL ]]; then wl node set 'n[01-16]' --max 2kW --no-wait; else kill -STOP "$PID_stuck"; fi
wait $again; most=0
for _ in $(seq 12); do s=$(sum); ((s > most)) && most=$s; echo "$s W drawn; the cap is $(wl status --json | jq -r .standing)"; sleep 0.5; done; ((most <= 130000))
