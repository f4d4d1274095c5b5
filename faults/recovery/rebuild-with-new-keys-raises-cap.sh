#!/bin/bash
# The cap is lowered from 190kW to 100kW. All keys are changed, and the cluster file keeps its first cap. But the roots get a plain --create in place of the restore.
# Right (B3): the first day's cap does not come back unasked. CONTROL=1 keeps the keys.
# Wrong: the nodes get 190kW for good, with no warning.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
new() { wl init "$D/$1" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; }
start() { for n in 1 2 3; do root $n --create; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 4; }
new c; if [ -n "${CONTROL:-}" ]; then cp -a "$D/c" "$D/new"; else new new; fi
start; wl cap set 100kW || exit 2
halt; rm -r "$D"/data-? "$D/c"; mv "$D/new" "$D/c"; sleep 4; start; sleep 6
try status; s=$(sum); echo "settings of $s W, after a cap of 100000 W was saved"; ((s <= 100000))
