#!/bin/bash
# Nodes keep their settings. The machines of the roots and the manager reboot, and so does the agent of most nodes. Those two lose their caches. One node's agent runs on throughout.
# Right (recovery.md: the doubt ends once "a manager or an agent that has followed the cluster before is heard"): that agent vouches for the roots, and no watt moves.
# Wrong: a running agent with no grants speaks only every 4 s, and the roots give up after 3 s. In some power cuts all nodes are then at their floors until `confirm`.
# It tries several lengths of the outage, or those in OUTAGES. CONTROL=1 keeps the manager's cache.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
serve() {
	CACHE_DIRECTORY=$D/cache/manager bg manager "$WL" manager --id 1 --listen "$NET.10:7411"
	CACHE_DIRECTORY=$D/cache/agent bg agent "$WL" node --name 'n[01-63]' --listen "$NET.20:7500" --demand 3kW
}
CAP=190kW roots; serve; bg survivor "$WL" node --name n64 --listen "$NET.21:7500" --demand 3kW; all_answer
{ wl node set "$NODES" --when-cut-off keep && within 30 settings_are '> 185000'; } >/dev/null || unfit "the nodes keep nothing"
for outage in ${OUTAGES:-5.6 6 5.8 5.4}; do
	sleep 2; for name in root1 root2 root3 manager agent; do crash $name; done
	rebooted; rm -r "$D/cache/agent"; [[ ${CONTROL:-} ]] || rm -r "$D/cache/manager"
	sleep "$outage"; serve; for n in 1 2 3; do root $n; done; sleep 8
	echo "after an outage of $outage s the settings are $(sum) W"
	within 6 settings_are '> 185000' || { wl status; exit 1; }
done
