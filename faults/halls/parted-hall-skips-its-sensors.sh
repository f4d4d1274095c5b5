#!/bin/bash
# A hall leaves while 32 of its nodes are only watched. They are then capped, but their devices are stuck at 3kW, which the sensors show a moment later.
# Right (C8, H1): the site calls no lowering enforced while those nodes draw what they did before. CONTROL=1 holds no device.
# Wrong: the hall's last word is that all nodes are capped, so the site calls 295kW enforced while about 325kW are drawn.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1 --device inband; cluster west 2; sleep 3; admit east 100kW; admit west 100kW
at east node set 'east[01-32]' --mode watch; sleep 2
sleep 3; at east site leave --wait 5s; sleep 2
[[ -n ${CONTROL:-} ]] || wl device hold 'east[01-32]' 3kW || exit 2
at east node set 'east[01-32]' --mode simulate --wait 3s; sleep 5
at site cap set 295kW --wait 4s; said=$(at site status --json | jq -r .standing)
draw=$(($(at east status --json | jq .draw_w) + $(at west status --json | jq .draw_w)))
at east status | grep -E '^(cap|site|pending|warning)'; at site status
echo "the site calls 295kW $said, and the halls draw $draw W"; [[ $said != enforced ]] || ((draw <= 298000))
