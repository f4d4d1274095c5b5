#!/bin/bash
# A hall leaves while 32 of its nodes are only watched. Power saving switches those off, and later on. They are still only watched, and draw 3kW each.
# Right (C8, H1): the site calls no cap enforced, since no sensor has shown them capped. CONTROL=1 leaves them on.
# Wrong: the hall's last word is that no node is watched, so the site calls 295kW enforced while about 325kW are drawn.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
rack() { bg rack "$WL" node --cluster "$D/east" --name 'east[01-32]' --listen "$NET.15:7401" --demand 3kW; }
site 300kW; cluster east 1; cluster west 2; sleep 3; admit east 100kW; admit west 100kW
stop eastagent; bg rest "$WL" node --cluster "$D/east" --name 'east[33-64]' --listen "$NET.15:7402" --demand 3kW; rack; sleep 6
at east node set 'east[01-32]' --mode watch; sleep 2; at east site leave --wait 5s || exit 2; sleep 2
if [ -z "${CONTROL:-}" ]; then stop rack; sleep 4; at east node off 'east[01-32]' && sleep 3 && at east node on 'east[01-32]' || exit 2; rack; fi
sleep 3; wl device hold 'east[01-32]' 3kW || exit 2; sleep 4
at site cap set 295kW --wait 4s; said=$(at site status --json | jq -r .standing)
draw=$(($(at east status --json | jq .draw_w) + $(at west status --json | jq .draw_w)))
at east status | grep -E '^(cap|watching)'; echo "the site calls 295kW $said, and the halls draw $draw W"; [[ $said != enforced ]]
