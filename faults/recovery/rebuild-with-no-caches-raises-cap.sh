#!/bin/bash
# The cap is lowered from 190kW to 100kW. Every machine is then installed again from the safe copy of the cluster directory, and the roots get a plain --create.
# Right (B3): the first day's cap does not come back unasked. CONTROL=1 keeps the caches of the manager and the agents.
# Wrong: the nodes get 190kW for good, with no warning.
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; cp -a "$D/c" "$D/safe"
for n in 1 2 3; do root $n --create; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 4
wl cap set 100kW || exit 2
for n in 1 2 3; do stop root$n; done; stop manager; stop agent; rm -r "${D:?}/dev"; [ -n "$CONTROL" ] || rm -r "$D/cache"
rebooted; rm -r "$D"/data-? "$D/c/roots"; cp -a "$D/safe/roots" "$D/c/"; sleep 6
for n in 1 2 3; do root $n --create; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 2
most=0; until=$((SECONDS + 20)); while ((SECONDS < until)); do s=$(sum); ((s > most)) && most=$s; sleep 0.3; done
try status; echo "settings of up to $most W, and now $s W, after a cap of 100000 W was saved"; ((most <= 100000))
