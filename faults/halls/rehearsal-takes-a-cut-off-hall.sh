#!/bin/bash
# A site's root 1 is exchanged while its hall is down, and its cap is lowered. A restore is rehearsed on the retired machine. The hall returns while the true site is paused.
# Right (B5): the hall stays within the live cap of 120kW. CONTROL=1 rehearses on machines that never were roots.
# Wrong: it follows the rehearsal, which to it equals a true restore that kept root 1.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 180kW; cluster e 1; sleep 3; admit e 100kW; cd "$D" || exit 2; signal KILL e
at site root add "$NET.4" || exit 2; bg site4 "$WL" root --cluster site --id 4 --data site-data-4; sleep 5
at site root remove 1 && at site backup b && at site cap set 120kW || exit 2
cp -a site drill; rm -f drill/roots/mark-*; listed drill "$NET.$([ -n "${CONTROL:-}" ] && echo 31 || echo 1)" "$NET.32" "$NET.33"; sleep 3
for n in 2 3 4; do v=PID_site$n; kill -STOP "${!v}"; done
asked=$(wl restore b 2>&1 | grep -o -m 1 -e --rehearse) # the operator says that it is for practice only if restore asks
for n in 1 2 3; do bg "drill$n" "$WL" restore b $asked --cluster drill --id $n --data "drill-$n" --cap 180kW; done; at drill confirm --yes --no-wait --timeout 20s || exit 2
for _ in {1..20}; do # until the retired machine leads the rehearsal
	n=$(WATTLEASE_CLUSTER=drill leader); [ "$n" != 1 ] || break
	[ -z "$n" ] || { stop "drill$n"; bg "drill$n" "$WL" root --cluster drill --id "$n" --data "drill-$n"; }; sleep 2
done; [ "$n" = 1 ] || exit 2
run_roots e root; most=0
for _ in {1..25}; do sleep 1; all=$(kw ''); ((all <= most)) || most=$all; done
echo "at most ${most}kW under a cap of 120kW"; ((most <= 120))
