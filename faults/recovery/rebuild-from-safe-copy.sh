#!/bin/bash
# The cap is lowered from 190kW to 100kW. Then every root's machine is lost, and built again from the copy of the cluster directory
# that was put away after `init`, with the commands that `init` printed. The manager and the agents run on.
# Right (B3): the first day's cap does not come back unasked. MANAGER=new restarts the manager, so that only the agents remember. HOW=script has a circuit added before they are heard. CONTROL=1 keeps the cluster directory, with its notes.
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; cp -a "$D/c" "$D/safe"
for n in 1 2 3; do root $n --create $(first_cap); done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 4
wl cap set 100kW || exit 2
for n in 1 2 3; do stop root$n; done; rm -r "$D"/data-?; [ -n "$CONTROL" ] || { rm -r "$D/c/roots"; cp -a "$D/safe/roots" "$D/c/"; }
[ -z "$MANAGER" ] || { stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
[ "$HOW" != script ] || kill -STOP "$PID_manager" "$PID_agent"
sleep "${DOWN:-8}"; for n in 1 2 3; do root $n --create $(first_cap); done
[ "$HOW" != script ] || { wl circuit add rack 'n[01-08]' 25kW --no-wait --timeout 20s || exit 2; kill -CONT "$PID_manager" "$PID_agent"; }
most=0; until=$((SECONDS + 20)); while ((SECONDS < until)); do s=$(sum); ((s > most)) && most=$s; sleep .1; done
echo "settings of up to $most W, after a cap of 100000 W was saved"; ((most <= 100000)) || exit 1; [ -z "$CONTROL" ] || exit 0
try status; confirm; wl cap set 100kW; sleep 3; (($(sum) > 95000))
