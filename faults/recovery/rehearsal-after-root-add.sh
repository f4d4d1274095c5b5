#!/bin/bash
# The admin says `root add` for a spare machine. Before its root is started, a restore is rehearsed there and on two other spares, and the manager and the agents restart.
# Right: the nodes stay under the live cap of 120kW, and keep their leases. CONTROL=1 adds another machine.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; { wl backup "$D/b" && wl cap set 120kW; } >/dev/null || exit 2
copy spare; listed "$D/spare" "$NET".{4,5,6}
wl root add "$NET.$([ -n "${CONTROL:-}" ] && echo 7 || echo 4)" || exit 2; sleep 2
for n in 1 2 3; do CACHE_DIRECTORY=$D/other bg "spare$n" "$WL" restore --live "$D/b" --cluster "$D/spare" --id $n --data "$D/spare-$n" --cap 200kW; done
CACHE_DIRECTORY=$D/other confirm --cluster "$D/spare"
CACHE_DIRECTORY=$D/other bg spare4 "$WL" manager --cluster "$D/spare" --id 1 --listen "$NET.40:0"
most=0; stop agent; agent "$NODES"; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
for _ in {1..22}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done; try cap
for n in 1 2 3 4; do stop "spare$n"; done
root 4; sleep 3; stop manager; stop agent; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 10
try status; s=$(sum); echo "the settings reached $most W, and are $s W"; ((most <= 120000 && s > 115000))
