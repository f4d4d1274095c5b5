#!/bin/bash
# Busy nodes keep their settings, as all behind BMCs do, under a ramp of 20kW a minute. The machines of the roots, the manager and the agent reboot. All keep their caches, and the roots are back first.
# Right (promises.md: with `keep`, "losing all roots or all managers moves no watt"; limits.md: "an outage that costs no lease costs no watt"): the nodes keep 190kW, as in 0.6.0.
# Wrong: until a cache is heard the roots doubt their disks, so their headroom is 0, and the ramp follows that down. Once the manager has vouched, it cuts
# every node to its floor, and they need over 5 minutes to climb back.
# CONTROL=1 starts the others before the roots.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:7411"; }
agents() { bg agent "$WL" node --name "$NODES" --listen "$NET.20:7500" --demand 3kW; }
CAP=190kW roots; manager; agents; all_answer
{ wl node set "$NODES" --when-cut-off keep && within 30 settings_are '> 185000' && wl ramp set 20kW/min; } &>/dev/null || unfit "the nodes keep nothing"
sleep 3; for name in root1 root2 root3 manager agent; do crash $name; done
sleep 5; rebooted
[[ -z ${CONTROL:-} ]] || { manager; agents; sleep 2; }
for n in 1 2 3; do root $n; done; wl token whoami --timeout 30s >/dev/null || unfit "the roots do not serve"
[[ ${CONTROL:-} ]] || { sleep 3; manager; agents; }
all_answer; throughout 15 settings_are '> 180000'; right=$?
sleep 5; wl status; echo "the settings are $(sum) W, and were 190000 W"; exit $right
