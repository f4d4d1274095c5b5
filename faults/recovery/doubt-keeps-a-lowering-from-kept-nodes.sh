#!/bin/bash
# Nodes that keep their settings, as all behind BMCs do, stay powered while the machines of the roots, the manager and the agent reboot and lose their caches.
# All are back and can reach each other. An operator, who may not `confirm`, then lowers the cap from 190kW to 120kW.
# Right (promises.md: "All nodes stay at their floors until an operator confirms", and `cap_change`): the settings fit 120kW. They do after a restore, and in 0.6.0.
# Wrong: roots in doubt turn every manager away, so nobody cuts. The nodes keep 190kW, while `status` says that they stay at their floors, and to start the manager, which runs.
# CONTROL=1 keeps the caches.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
serve() { bg manager "$WL" manager --id 1 --listen "$NET.10:7411"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:7500" --demand 3kW; }
CAP=190kW roots; serve; all_answer
{ wl node set "$NODES" --when-cut-off keep && wl token create ana --role operator --out "$D/ana.token" && within 30 settings_are '> 185000'; } >/dev/null || unfit "the nodes keep nothing"
for name in root1 root2 root3 manager agent; do crash $name; done; rebooted; [[ ${CONTROL:-} ]] || rm -r "$D/cache"
for n in 1 2 3; do root $n; done; serve; wl token whoami --timeout 30s >/dev/null || unfit "the roots do not serve"; sleep 10
wl cap set 120kW --token-file "$D/ana.token" --no-wait || unfit "the lowering is not saved"
within 20 settings_are '<= 120000'; right=$?
wl status; echo "the settings are $(sum) W under a cap of 120000 W"; exit $right
