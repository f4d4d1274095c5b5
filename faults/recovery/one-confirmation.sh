#!/bin/bash
# A backup is restored with no cap named.
# Right: one command shows the cap, feed, circuits, limits and tokens, confirms nothing that was changed while it asked, and then lets the nodes rise.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up --feed 190kW
wl circuit add rack 'n[01-08]' 16kW; wl limit add storm 140kW; wl load set chiller 5kW; wl token create ana --role viewer >"$D/ana"; chmod 600 "$D/ana"
wl confirm --yes; (($? == 1)) && wl backup "$D/b" || exit 1
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n"; done
wl confirm --timeout 30s </dev/null | tee "$D/shown"
for line in 'cap +150kW' 'feed +190kW' 'circuit +rack: 16kW' 'limit +storm: 140kW' 'chiller' 'token +ana: viewer'; do grep -qE "$line" "$D/shown" || exit 1; done
! wl confirm --yes && ! { sleep 2; wl circuit set rack 20kW --no-wait >&2; echo y; } | wl confirm >/dev/null || exit 1
! wl status --token-file "$D/ana" && echo y | wl confirm --cap 130kW --wait 1m && wl status --token-file "$D/ana" || exit 1
for _ in $(seq 40); do sleep 1; s=$(sum); ((s > 120000 && s <= 125000)) && break; done; echo "settings of $s W"
((s > 120000 && s <= 125000)) && wl cap --json | grep -q '"feed_w":190000'
