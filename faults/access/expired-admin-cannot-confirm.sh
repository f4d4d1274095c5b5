#!/bin/bash
# The cluster file names an admin token that has since expired. A restore accepts it, and then no token at all can confirm the recovery.
# Right: the restore is refused, and says what to do. CONTROL=1 gives the token a day.
. "$(dirname "$0")/../lib/lib.sh"
life=3s; [ -z "$CONTROL" ] || life=24h
CAP=190kW; roots; cd "$D" || exit 2; umask 077; wl token create ana --role admin --expires "$life" >ana.token && wl backup b || exit 2
sed -i "s/^admin_token_sha256.*/admin_token_sha256: $(tr -d '\n' <ana.token | sha256sum | cut -d' ' -f1)/" c/cluster.yaml
for n in 1 2 3; do stop root$n; done; rm -r data-?; sleep 4
for n in 1 2 3; do bg root$n "$WL" restore --live b --id $n --data data-$n --cap 190kW; done; sleep 3; tail -n 1 root1.log
wl token confirm --token-file ana.token --timeout 3s || grep -q 'has expired.*--new-tokens' root1.log
