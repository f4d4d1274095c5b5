#!/bin/bash
# A backup of a cluster that was made a week ago is restored twice, as when the first try had a wrong cap. The second time one root of three has a wall clock that is
# an hour slow. The epoch is taken from that root's own clock if it leads first, so it is the lower one, while the earlier epoch is in the past by the majority's time.
# Managers and agents then ignore the cluster for good, and all nodes stay at their floors.
# Right (promises.md allows a minority of wrong clocks, and names a recovery's epoch): the nodes have their watts about 16 s later. CONTROL=1: all clocks are right.
. "$(dirname "$0")/../lib/lib.sh"
skewed() { local n=$1 by=$2; shift 2; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$by" "$WL" "$@" --id "$n" --data "$D/data-$n"; }
wipe() { for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done; }
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do skewed $n -604800 root --create $(first_cap); done; wl token whoami --timeout 30s >/dev/null # a week ago
wl backup "$D/b" >/dev/null || exit 2
restore() { wipe; for n in 1 2 3; do skewed $n $((n == 1 ? $1 : 0)) restore --live "$D/b" --cap 190kW; done; wl token whoami --timeout 30s >/dev/null; }
restore 0; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; confirm
for _ in {1..40}; do (($(sum) > 150000)) && break; sleep 1; done; (($(sum) > 150000)) || exit 2
stop manager # so that it sees only the restore that counts
# Root 1 wins one election in three.
for _ in {1..60}; do restore "$([ -n "${CONTROL:-}" ] && echo 0 || echo -3600)"; [ "$(leader)" = 1 ] && break; done; [ "$(leader)" = 1 ] || exit 2
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; confirm; sleep 40
wl history | grep recover; wl status; s=$(sum); echo "settings of $s W; the floors are 76800 W"; ((s > 150000))
