#!/bin/bash
# A restore is rehearsed on three spare machines, as deploying.md says, and left running. The admin later says `root add` for one of them, and the manager restarts. The admin then goes there, stops the rehearsal, and starts the new root.
# Right (deploying.md: a rehearsal "is safe"; S6): the nodes stay under the live cap of 120kW, and keep their leases. CONTROL=1 stops the rehearsal first.
# Wrong: the invited address counts as one of today's roots at once, so all follow the rehearsal past the cap. Once that is stopped they stay at their floors, restarted or not.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; { wl backup "$D/b" && wl cap set 120kW; } >/dev/null || exit 2
copy spare; listed "$D/spare" "$NET".{4,5,6}
for n in 1 2 3; do CACHE_DIRECTORY=$D/other bg "spare$n" "$WL" restore --live "$D/b" --cluster "$D/spare" --id $n --data "$D/spare-$n" --cap 200kW; done
CACHE_DIRECTORY=$D/other confirm --cluster "$D/spare"
end() { for n in 1 2 3; do stop "spare$n"; done; }
[ -z "${CONTROL:-}" ] || end
try root add "$NET.4"; most=0; sleep 1; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
for _ in {1..22}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done; try cap
[ -n "${CONTROL:-}" ] || end
root 4; sleep 3; stop manager; stop agent; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 10
try status; s=$(sum); echo "the settings reached $most W, and are $s W"; ((most <= 120000 && s > 115000))
