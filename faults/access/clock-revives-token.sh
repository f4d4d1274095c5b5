#!/bin/bash
# An operator's token expires, and gets 401. After a power cut root 3 stays down, and root 1's clock is a day slow, as with a dead battery. The expired
# token works again, and raises the cap. Limits take the safe side of such a disagreement; tokens take the earlier of the two times. `status` warns of nothing.
# Right (X7): a token that has expired stays so. CONTROL=1: root 1's clock is right.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; wl cap set 100kW >/dev/null; (umask 077; wl token create visitor --role operator --expires 2s >"$D/t") || exit 2; sleep 5
wl cap --token-file "$D/t"; (($? == 6)) || exit 2
for n in 1 2 3; do stop root$n; done; rebooted
bg root1 python3 "$(dirname "$0")/../lib/skew.py" "$([ -n "$CONTROL" ] && echo 0 || echo -86400)" "$WL" root --id 1 --data "$D/data-1"; root 2 --without 3; sleep 4
wl cap set 190kW --token-file "$D/t" --no-wait; code=$?; wl status | grep -E '^(cap|warning)' | cut -c1-120; echo "the expired token's raise: exit $code"; ((code == 6))
