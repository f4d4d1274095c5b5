#!/bin/bash
# A hall leaves while one of its nodes is only watched. Later another node's device ignores its grant for a few seconds, and meanwhile the watched node is capped again.
# Right: once the hall itself says "enforced" again, a lowering at the site is enforced too. CONTROL=1 mends the device before the node is capped.
# Wrong: the hall's last word has the overdraw, so the site says for ever that a device ignores its grants, and calls no cap or limit enforced.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; cluster west 2; admit east 100kW; admit west 100kW
at east node set east01 --mode watch; sleep 2; at east site leave; sleep 2
wl device hold east02 3kW || exit 2; sleep 4
[[ -z ${CONTROL:-} ]] || { wl device release east02; sleep 12; }
at east node set east01 --mode simulate --wait 3s; sleep 3; wl device release east02
at east cap set 100kW --wait 30s || exit 2
sleep 3; at site cap set 250kW --wait 15s; said=$?
at site status; at east status; echo "all have $(kw '')kW"; ((said == 0))
