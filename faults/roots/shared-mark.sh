#!/bin/bash
# WATTLEASE_MARK names one file for all roots, as when it is set once for roots on one machine, or lies on a shared file system. They start and run with no warning.
# After a clean restart of all, two whole disks count as lost: no root leads, the nodes stay at their floors, and the advice is to accept a loss or restore.
# Right: a root refuses a mark that another is using, as it does a data directory; or the cluster comes back. CONTROL=1 gives each its own.
. "$(dirname "$0")/../lib/lib.sh"
[ -n "$CONTROL" ] || export WATTLEASE_MARK=$D/mark
CAP=190kW; up; for p in $PID_root1 $PID_root2 $PID_root3; do kill -0 $p || { grep -i mark "$D"/root?.log; exit; }; done
wl cap set 150kW; echo "$(cat "$D"/root?.log | grep -ci 'warn.*mark') warnings about marks"
for n in 1 2 3; do stop root$n; done; rebooted; for n in 1 2 3; do root $n; done; sleep 15
try root list; s=$(sum); echo "settings of $s W; the floors are 76800 W"; ((s > 140000))
