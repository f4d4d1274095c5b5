#!/bin/bash
# A machine with bmc devices is at its ceiling. An operator raises a load's fallback from 30kW to 70kW, and must give a reading with that.
# The meter's next reading, which names no fallback, is 100W lower. The new fallback stays, and is what counts once the meter is silent.
# Right: neither the command nor the history says that the change had no effect; and the history's old value is the old fallback.
# 541ef50: exit 7, and "falling back to 70kW (was 20kW): ... replaced it before it took effect". CONTROL=1 makes the next reading 100W higher.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; up --device bmc; sleep 5; (umask 077; wl token create chiller --role meter >"$D/t" 2>/dev/null)
wl load set cooling 20kW --ttl 60s --fallback 30kW >/dev/null; sleep 2; next=20.9kW; [ "$CONTROL" ] && next=21.1kW
(sleep 0.5; wl load set cooling $next --no-wait --token-file "$D/t" >/dev/null) & meter=$!
wl load set cooling 21kW --fallback 70kW; code=$?; wait $meter; echo "exit $code"
try history --limit 1; try load list
[ $code = 0 ] && ! wl history | grep -q 'before it took effect'
