#!/bin/bash
# A viewer's token asks to remove 'NAME[1-999999]'. It gets 403, but on its way to the history the hostlist is walked on the loop that renews leases,
# past all limits on size and work. That takes about as long as the election timeout, so calls of 200 bytes, four every 2 s, depose leader after leader.
# Right: a denied call costs no election. CONTROL=1 names 64 nodes in the same calls.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; (umask 077; wl token create visitor --role viewer >"$D/t" 2>/dev/null)
nodes=$(printf 'n%.0s' $(seq 180))'[1-999999]'; [ "$CONTROL" ] && nodes='n[01-64]'
remove() { curl -s --noproxy '*' -m 10 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/t")" -o /dev/null -w '%{http_code} after %{time_total} s\n' "https://$NET.1:7400/v1/nodes/remove" -d "{\"nodes\": \"$nodes\"}"; }
for _ in 1 2 3 4 5; do calls=(); for _ in 1 2 3 4; do remove & calls+=($!); done; wait "${calls[@]}"; sleep 2; done
wl history --who 'the cluster' | tee "$D/events"
! grep -q 'was elected after' "$D/events"
