#!/bin/bash
# A site's root 1 is exchanged for root 4 while hall e is down for service. The site's cap is then lowered from 380kW to 250kW, and a restore of the site is rehearsed
# on the retired machine and two others. Hall e comes back; two of the three site roots that it knows are still the site's. Later the rehearsal ends.
# Right (B5, O5): the halls stay within 250kW, and hall e borrows from the live site. CONTROL=1 rehearses on three machines that never were roots.
# Wrong: hall e takes its base from the rehearsal, and ignores the live site from then on. It stays at its base, and the site blames the network.
source "$(dirname "$0")/../lib/sitelib.sh"
site 380kW; cluster e 1; cluster w 2; sleep 3; admit e 100kW; admit w 100kW; cd "$D" || exit 2
signal KILL e
at site root add "$NET.4" >/dev/null 2>&1 || exit 2; bg site4 "$WL" root --cluster site --id 4 --data site-data-4; sleep 5
at site root remove 1 >/dev/null 2>&1 && at site backup b && at site cap set 250kW || exit 2
cp -a site drill; rm -f drill/roots/mark-*; listed drill "$NET.$([ -n "$CONTROL" ] && echo 31 || echo 1)" "$NET.32" "$NET.33"
sleep 15 # until the live roots have stopped calling the retired one
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 380kW; done; at drill confirm --yes --no-wait --timeout 20s >/dev/null || exit 2
for _ in {1..10}; do # until the retired machine leads the rehearsal
	n=$(WATTLEASE_CLUSTER=drill leader); [ "$n" != 1 ] || break
	[ -z "$n" ] || { stop "drill$n"; bg "drill$n" "$WL" root --cluster drill --id "$n" --data "drill-$n"; }; sleep 2
done; [ "$n" = 1 ] || exit 2
run_roots e root; most=0
for _ in {1..25}; do sleep 1; all=$(kw ''); ((all <= most)) || most=$all; done; at site status; at drill status
for n in 1 2 3; do stop drill$n; done; sleep 12; at site status
echo "at most ${most}kW under a cap of 250kW; after the rehearsal, hall e has $(kw e)kW"
((most <= 250 && $(kw e) > 120))
