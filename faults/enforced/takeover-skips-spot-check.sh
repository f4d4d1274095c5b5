#!/bin/bash
# As overdraw-in-a-long-dip, but the manager is restarted in the dip, 2 s before the cap is lowered. HOW=max and HOW=job restart nothing, and lower the nodes' or their job's maximum instead.
# Right (S4, C26): it waits and exits 5. CONTROL=1 only lowers the cap.
# Wrong: no cut tests the devices. 150kW is "enforced" at once, and the job then draws 198kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
printf '0,3.1kW\n12,1.8kW\n28,3.1kW\n300,3.1kW\n' >"$D/trace"
roots --device inband; manager; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 17 & dip=$!; sleep 30 & again=$!
sleep 7; wl job start j "$NODES" && wl device hold "$NODES" 3.1kW || exit 2; wait $dip
case ${CONTROL:+control}${HOW:-} in
control*) wl cap set 150kW --wait 6s ;;
max) wl node set "$NODES" --max 2.3kW --wait 6s ;;
job) wl job set j --max 2.3kW --wait 6s ;;
*) stop manager; manager; sleep 2; wl cap set 150kW --wait 6s ;;
esac; code=$?
wait $again; wl status; echo "the lowering exited $code"; ((code == 5))
