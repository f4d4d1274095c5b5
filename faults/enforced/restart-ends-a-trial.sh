#!/bin/bash
# As idle-spell-pardons-stuck-devices, but the agents of the 16 stuck devices are restarted while their job idles, as an upgrade between two jobs would.
# Right (promises.md: until it "has obeyed for 5 s"): the cap of 130kW still holds when the job goes on. CONTROL=1 restarts nothing.
# Wrong: only the agent knew that its device was untested, so the new one has it pardoned, and 160kW is drawn.
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n20,1.2kW\n42,3.1kW\n300,3.1kW\n' >"$D/trace"; printf '0,1.2kW\n20,3.1kW\n300,3.1kW\n' >"$D/rest"
CAP=130kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:7401" --trace "$D/trace"; sleep 22 & idle=$!; sleep 42.5 & again=$!
sleep 6; wl device hold 'n[01-16]' 3.1kW; sleep 12; wl status | grep -q devices_departing && (($(sum) <= 130000)) || exit 2
wait $idle; [ "$CONTROL" ] || { stop stuck; bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:7401" --trace "$D/rest"; }
wait $again; most=0
for _ in $(seq 12); do s=$(sum); ((s > most)) && most=$s; echo "$s W drawn; the cap is $(wl status --json | jq -r .standing)"; sleep 0.3; done; ((most <= 130000))
