#!/usr/bin/env bash
# A hall's floors of 102.4kW, in a base of 104kW, are levelled to the same sum while the nodes whose floors fall are silent. The hall then leaves its site.
# Right: the site's cap of 210kW still holds, since the hall's cap falls to what the site reserves for it.
# Wrong: the hall keeps a cap of 115.2kW, old and new floors together, while the site reserves 104kW. That is 221kW under an enforced 210. CONTROL=1: no node is silent.
source "$(dirname "$0")/../lib/sitelib.sh"
site 210kW; cluster a 1; cluster b 2; stop aagent
bg low "$WL" node --cluster "$D/a" --name 'a[01-32]' --listen "$NET.15:0" --demand 3kW
bg high "$WL" node --cluster "$D/a" --name 'a[33-64]' --listen "$NET.15:0" --demand 3kW
sleep 5; admit a 104kW; admit b 80kW
at a floor set 'a[33-64]' 2kW || exit 2
[[ -n ${CONTROL:-} ]] || stop high
sleep 4; try floor set 'a[01-64]' 1.6kW --no-wait --cluster "$D/a"; sleep 3
at a site leave --wait 10s; (($? <= 1)) || exit 2 # a refusal keeps the cap too
sleep 3; at a status; at site status; all=$(kw ''); echo "all have ${all}kW"
((all <= 210))
