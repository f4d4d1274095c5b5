#!/usr/bin/env bash
# A hall's floors of 102.4kW, in a base of 104kW, are levelled to the same sum while the nodes whose floors fall are silent. The raises wait for those, so the hall keeps to its base.
# Right: the site's cap may be lowered to the sum of the bases, and is then enforced.
# Wrong: the site counts old and new floors together, as 115.2kW. It refuses that cap, or calls it passed if it has it already. CONTROL=1: no node is silent.
source "$(dirname "$0")/../lib/sitelib.sh"
site 210kW; cluster a 1; cluster b 2; stop aagent
bg low "$WL" node --cluster "$D/a" --name 'a[01-32]' --listen "$NET.15:0" --demand 3kW
bg high "$WL" node --cluster "$D/a" --name 'a[33-64]' --listen "$NET.15:0" --demand 3kW
sleep 5; admit a 104kW; admit b 80kW
at a floor set 'a[33-64]' 2kW || exit 2
[[ -n ${CONTROL:-} ]] || stop high
sleep 4; try floor set 'a[01-64]' 1.6kW --no-wait --cluster "$D/a"; sleep 3
at site status; at a status; echo "a has $(kw a)kW, and b $(kw b)kW"
at site cap set 186kW --wait 10s
