#!/bin/bash
# A hall with a base of 170kW lowers its own cap from 190kW to 80kW at 6kW/min, which takes 18 minutes. It then leaves its site.
# Right (H9, L20): leaving "lowers the cluster's own cap to its base", as its dry run says, and the ramp goes on from there.
# Wrong: the cap jumps to the ramp's end, and the settings fall from 190kW to 80kW at once. CONTROL=1: the ramp begins just after the leaving.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; sleep 2; admit east 170kW; reach east 190
[[ -n ${CONTROL:-} ]] || at east cap set 80kW --ramp 6kW/min || exit 2
at east site leave --dry-run; at east site leave || exit 2
[[ -z ${CONTROL:-} ]] || at east cap set 80kW --ramp 6kW/min || exit 2
sleep 3; has=$(kw east); echo "3 s later east has ${has}kW"; at east status | grep -E '^(cap|ceiling|limit)' | tee "$D/status"
((has >= 165 && has <= 170)) && grep -q 80kW "$D/status"
