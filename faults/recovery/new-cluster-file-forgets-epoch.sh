#!/bin/bash
# Root 1 is exchanged for another machine, and every machine gets the new cluster.yaml, with no restart, as `root remove` advises. The cap is then lowered from 190kW to 100kW.
# A power cut stops everything, and the roots are built again with a plain --create. The manager and the agents start again with their own disks and caches.
# Right (B3, S12): the first day's cap does not come back unasked. CONTROL=1 restarts the manager and the agents once after they got the new file.
# Wrong: they kept the epoch under the old file's name for as long as they ran, and so remember none. The nodes get 190kW, with no warning.
. "$(dirname "$0")/../lib/lib.sh"
start() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; }
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; cp -a "$D/c" "$D/safe"
for n in 1 2 3; do root $n --create $(first_cap); done; start; sleep 4
stop root1; sleep 2; wl root remove 1 >/dev/null && wl root add "$NET.4" >/dev/null 2>&1 || exit 2
rm -r "$D/data-1" "$D/c/roots/mark-1"; root 1; sleep 4
[ -z "$CONTROL" ] || { stop manager; stop agent; start; }
sleep 4; wl cap set 100kW || exit 2
halt; rebooted; rm -r "${D:?}/dev" "$D"/data-? "$D/c/roots"; cp -a "$D/safe/roots" "$D/c/"; sleep 6
for n in 1 2 3; do root $n --create $(first_cap); done; start; sleep 2
most=0; for _ in {1..20}; do s=$(sum); ((s <= most)) || most=$s; sleep 1; done
try status; echo "settings of up to $most W, after a cap of 100000 W was saved"; ((most <= 100000))
