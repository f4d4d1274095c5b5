#!/bin/bash
# Job B runs after a backup. The roots are restored by deploying.md, and the wall clock of one of the three is an hour behind, as on a new machine.
# Right (past.md: "`usage` names each period for which no root has records"; a minority's clocks may be wrong): `usage` has B, or names the lost time.
# Wrong: it exits 0 with neither, on every root and for good. CONTROL=1: the clock is right.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up
{ wl backup "$D/b"; wl job start B 'n[01-16]' --account bob; sleep 5; wl job end B; } >/dev/null || exit 2
for n in 1 2 3; do stop "root$n"; mv "$D/data-$n" "$D/lost-$n"; done
off=(0 0 0 -3600); [ -z "$CONTROL" ] || off[3]=0; restoring=()
for n in 1 2 3; do python3 "$(dirname "$0")/../lib/skew.py" "${off[n]}" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!); done
for pid in "${restoring[@]}"; do wait "$pid" || exit 2; done
for n in 1 2 3; do root "$n"; done # all clocks are right from here on
confirm; sleep 8; try usage
wl usage --json >"$D/said" 2>/dev/null || exit 2; grep -qE 'bob|"lost"' "$D/said"
