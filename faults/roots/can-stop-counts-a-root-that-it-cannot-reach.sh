#!/usr/bin/env bash
# One of four roots goes silent with no goodbye, as when its machine is power-cycled. A rolling reboot at once asks about the next root, and reboots it if it may.
# Right: "`can-stop` exits 0 if a majority would go on without it, and 1 if not" (roots.md). It exits 1, and no node falls.
# Wrong: it waits 3 s for the silent root in vain, and then goes by what the others said at the start: "may be stopped or rebooted now". All nodes fall to their floors.
# CONTROL=1 asks 2 s later.
NODES='n[01-16]'; source "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 38kW --roots "$NET.1,$NET.2,$NET.3,$NET.4" >/dev/null || unfit "init failed"
for n in 1 2 3 4; do root $n --create $(first_cap); done; within 30 all_roots_work || unfit "the roots do not work"
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; within 30 settings_are '> 37000' || unfit "the nodes have no watts"
first=$(($(leader) % 4 + 1)); next=$((first % 4 + 1)); v=PID_root$first
wl root can-stop $first || unfit "root $first cannot stop"
kill -STOP "${!v}"; [[ -z ${CONTROL:-} ]] || sleep 2
wl root can-stop $next || exit $(($? == 1 ? 0 : 2))
stop "root$next"; throughout 8 settings_are '> 30000'
echo "the settings are $(sum) W under a cap of 38000 W"; exit 1
