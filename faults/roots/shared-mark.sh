#!/bin/bash
# WATTLEASE_MARK names one file for all roots, as when it is set once for roots on one machine, or lies on a shared file system. They start and run with no warning.
# After a clean restart of all, two whole disks count as lost: no root leads, the nodes stay at their floors, and the advice is to accept a loss or restore.
# Right: a root refuses a mark that another is using, as it does a data directory; or the cluster comes back. CONTROL=1 gives each its own.
. "$(dirname "$0")/../lib/lib.sh"
[ -n "$CONTROL" ] || export WATTLEASE_MARK=$D/mark
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null || unfit "init failed"
for n in 1 2 3; do root $n --create $(first_cap); done; wl token whoami --timeout 30s >/dev/null
for p in $PID_root1 $PID_root2 $PID_root3; do kill -0 $p || { grep -i mark "$D"/root?.log; exit; }; done
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; all_answer
wl cap set 150kW; echo "$(cat "$D"/root?.log | grep -ci 'warn.*mark') warnings about marks"
for n in 1 2 3; do stop root$n; done; rebooted; for n in 1 2 3; do root $n; done; sleep 15
try root list; s=$(sum); echo "settings of $s W; the floors are 76800 W"; ((s > 140000))
