#!/bin/bash
# A restore is rehearsed on spare machines, as deploying.md allows, and a trial job is announced there. Later a spare takes the place of root 3, and its unit
# is started with the rehearsal's data still there. `root list` calls it foreign, and it is replaced as that says.
# Right (S12, roots.md: a foreign root "is ignored"; known bug 2.10): the trial job is not in production's bill.
# Wrong: the others have copied its records within 3 s, for good. CONTROL=1: it is replaced before its first start.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2
copy drill; listed "$D/drill" "$NET".3{1,2,3}
for n in 1 2 3; do bg "drill$n" "$WL" restore --live "$D/b" --cluster "$D/drill" --id "$n" --data "$D/drill-$n" --cap 190kW; done
confirm --cluster "$D/drill"
{ wl job start trial 'n[01-64]' --account ana --no-wait --cluster "$D/drill"; sleep 3; wl job end trial --no-wait --cluster "$D/drill"; } >/dev/null || exit 2
sleep 3; for n in 1 2 3; do stop "drill$n"; done
stop root3
if [ -z "$CONTROL" ]; then bg root3 "$WL" root --id 3 --data "$D/drill-3"; sleep 6; try root list; stop root3; fi
sleep 2; wl root replace --id 3 --data "$D/drill-3" || exit 2
bg root3 "$WL" root --id 3 --data "$D/drill-3"; sleep 5
wl usage | tee "$D/said" || exit 2; ! grep -q ^ana "$D/said"
