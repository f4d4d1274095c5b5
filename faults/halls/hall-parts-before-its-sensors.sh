#!/bin/bash
# A hall's devices are stuck at their grants, 150kW in all, when it leaves with a base of 100kW. They acknowledge the cut, and the sensors object only a moment later.
# Right (C8, C16, H1): no hall parts before its sensors have shown the cut, so the site learns of the overdraw, stops saying enforced, and does not lend those watts.
# Wrong: the site takes its last word for good, gives west 190kW, and calls 300kW enforced while about 340kW are drawn. CONTROL=1 holds no device.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1 --device "${DEVICE:-inband}"; cluster west 2; sleep 3; admit east 100kW; admit west 100kW; (reach east 150 20) || exit 2; sleep 2
[[ -n ${CONTROL:-} ]] || wl device hold 'east[01-64]' 2.3kW || exit 2
sleep 1; at east site leave --wait 5s; echo "[exit $?]"; sleep 7
at site cap set 295kW --wait 4s; said=$?
draw=$(($(at east status --json | jq .draw_w) + $(at west status --json | jq .draw_w)))
at east status | grep -E '^(cap|site|pending|warning)'; at site status | grep -E '^(cap|warning)'; at site hall list
echo "the site's lowering to 295kW had exit $said, and the halls draw $draw W"
((said != 0 || draw <= 295000))
