#!/bin/bash
# Two disks are lost. The backup is restored on those two roots, and the third, whose disk is whole, is left running by mistake.
# Both commands wait for ever, and their logs advise to "restore a backup". Nothing says that root 3 must be stopped and emptied.
# Right: "One that finds other roots still holding a cluster fails" (deploying.md). CONTROL=1 restores on only one root, which does fail so.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; wl backup b || exit 2
lost='1 2'; [ -z "$CONTROL" ] || lost=1
for n in $lost; do stop root$n; rm -r "data-$n"; done
for n in $lost; do timeout 20 "$WL" restore --live b --id "$n" --data "data-$n" --cap 190kW --exit >"said-$n" 2>&1 & restoring=$!; done
wait $restoring; code=$?; tail -n 2 said-1; echo "[exit $code]"; ((code != 124 && code != 0))
