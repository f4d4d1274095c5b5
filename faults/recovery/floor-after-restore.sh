#!/bin/bash
# 32 of 64 nodes are silent after a restore, so each counts at 3.1kW as a guess. `floor set` of 3kW on those "needs no more", and is
# saved, although such floors take 134.4kW under a cap of 100kW. When the nodes return, the whole machine stays at its floors.
# Right: it is refused, as at any other time. CONTROL=1 restarts the roots in place of the restore.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]' 1; agent 'n[33-64]' 2; sleep 3
wl backup "$D/b" >/dev/null; stop agent2; for n in 1 2 3; do stop root$n; done
for n in 1 2 3; do if [ -n "$CONTROL" ]; then root $n; else rm -r "$D/data-$n"; bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 100kW; fi; done
confirm; sleep 18; wl floor set 'n[33-64]' 3kW --no-wait; code=$?; echo "[exit $code]"
agent 'n[33-64]' 2; sleep 10; wl status | grep -E '^(cap|floors|pending|warning)'; wl cap | grep lowest; echo "settings of $(sum) W"; ((code == 1))
