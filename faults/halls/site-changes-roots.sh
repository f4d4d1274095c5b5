#!/bin/bash
# A site's roots are exchanged one by one, until none is left that its halls' tickets named. Then a hall's roots restart.
# Right: the halls borrow throughout, and follow a new cap after each step and after the restart.
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; cluster west 2; admit east 100kW; admit west 100kW
reach east 150; reach west 150
for old in 1 2 3; do
	id=$((old == 1 ? 4 : old - 1)) host=$((old + 3))
	at site root add "$NET.$host" >/dev/null || exit 2
	cp -a "$D/site" "$D/site-$host"; rm -f "$D/site-$host"/roots/mark-*
	bg "site$host" "$WL" root --id "$id" --data "$D/site-data-$host" --cluster "$D/site-$host"; sleep 2
	at site root remove $old || exit 1
	for _ in {1..8}; do reach east $((155 - 5 * old)) 0; sleep 0.3; done
	at site cap set $((300 - 10 * old))kW --wait 5s || exit 1
	reach east $((150 - 5 * old)); reach west $((150 - 5 * old))
done
signal KILL east; run_roots east root; at site cap set 300kW; reach east 150
at site hall list
