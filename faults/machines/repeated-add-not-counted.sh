#!/bin/bash
# 32 nodes were added after the backup. They are powered and out of the roots' reach, and 8 older nodes are too. The roots are restored, and the operator repeats
# the `node add` before confirming, as deploying.md says. It is saved: all floors take 115.2kW of 120kW. But with the 8 counted at 3.1kW they do not fit,
# so no watt is kept for the 32, and their floors are leased to the others: 143kW under a cap of 120kW, "enforced".
# Right (B1): the settings fit, or the addition is refused. CONTROL=1: the 8 are heard.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots; wl node-key 'n[65-96]' >/dev/null || exit 2; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-56]'; agent 'n[57-64]' 2; sleep 3
wl backup "$D/b" >/dev/null; wl node add 'n[65-96]' >/dev/null || exit 2; agent 'n[65-96]' 3; sleep 3; kill -STOP "$PID_agent3"; [ -n "$CONTROL" ] || kill -STOP "$PID_agent2"
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 120kW; done
wl node add 'n[65-96]' --no-wait --timeout 20s; code=$?; ((code == 1)) && exit 0; ((code == 0)) || exit 2; confirm; sleep 25
wl status | grep -E '^(cap|floors|pending|warning)' | cut -c1-150; s=$(sum); echo "settings of $s W under a cap of 120000 W"; ((s <= 120000))
