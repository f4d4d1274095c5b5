#!/bin/bash
# All disks are lost, and the cluster is created again by roots.md. Then a backup turns up, and is restored. All clocks are right. The agents still are of the last release ($FORMAT6).
# The re-creation's epoch lies up to 24 h ahead, so the restore's is lower, and those agents never follow it.
# Right (deploying.md: "Managers and agents can keep running"): the nodes have their watts after about 16 s. CONTROL=1: the first recovery is a restore too.
. "$(dirname "$0")/../lib/lib.sh"
recover() {
	for n in 1 2 3; do stop "root$n"; rm -r "$D/data-$n"; done
	for n in 1 2 3; do bg "root$n" "$WL" "$@" --id "$n" --data "$D/data-$n" --cap 190kW; done
	confirm; for _ in $(seq 40); do sleep 1; s=$(sum); ((SECONDS > began + 10 && s > 150000)) && break; done
	echo "$1: settings of $s W at $(wl cap | grep ^revision)"; ((s > 150000))
}
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$FORMAT6" node --name "$NODES" --listen "$NET.20:0" --demand 2.5kW; sleep 3
wl backup "$D/b" >/dev/null || exit 2; began=$SECONDS
if [ -n "$CONTROL" ]; then recover restore --live "$D/b"; else recover root --create --accept-loss; fi || exit 2
began=$SECONDS; recover restore --live "$D/b"
