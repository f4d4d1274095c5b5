#!/bin/bash
# The cap is lowered from 190kW to 100kW. Every machine is installed again from the safe copy of the cluster directory, and the roots get a plain --create.
# Right (B3): the nodes stay at their floors, status says why, and `cap set` is all that they need. CONTROL=1 names the cap with --create.
# Wrong: the nodes get 190kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
start() { for n in 1 2 3; do root $n --create "$@"; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; within 30 status_is '.answering == 64' || exit 2; }
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; cp -a "$D/c" "$D/safe"
start; wl cap set 100kW || exit 2
halt; rebooted; rm -r "${D:?}"/{c,dev,cache,data-?}; mv "$D/safe" "$D/c"
start ${CONTROL:+--cap 100kW}
if [ -z "${CONTROL:-}" ]; then
	throughout 5 settings_are '== 76800' && status_is 'any(.warnings[]; .code == "cap_unnamed")' && wl cap set 100kW || exit 1
fi
within 20 settings_are '> 98000' && throughout 2 settings_are '<= 100000'
