#!/bin/bash
# 32 devices ignore their grants and are named. A higher floor for 16 other nodes is saved, and rightly waits, as the cap of 150kW has no room beside them.
# A limit of 110kW then starts, and 16 of the devices are mended, so the machine fits it: 107.2kW. The waiting floor is now judged by the ceiling of long ago,
# is reserved and called enforced, and takes the machine over the limit for good.
# Right (promises.md: others are cut so that such a device fits; a floor is enforced only once it has room): it goes on waiting. CONTROL=1 adds the limit before the floor.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 4
wl device hold 'n[01-32]' 3.1kW >/dev/null; wl cap set 150kW --no-wait; sleep 8
limit() { wl limit add grid 110kW --no-wait || exit 2; }
[ -z "${CONTROL:-}" ] || limit
wl floor set 'n[49-64]' 2.5kW --wait 32s >"$D/floor" 2>&1 & asker=$!
sleep 3; echo "before the limit: $(sum) W"; [ -n "${CONTROL:-}" ] || limit
sleep 8; wl device release 'n[01-16]' >/dev/null || exit 2
wait "$asker"; echo "the floor: exit $?"; cat "$D/floor"; sleep 3; wl status | grep -E '^(cap|ceiling|draw|floors|pending|warning)'
s=$(sum); echo "the machine has $s W under a limit of 110000 W"; ((s <= 110000))
