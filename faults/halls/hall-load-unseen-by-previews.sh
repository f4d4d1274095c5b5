#!/usr/bin/env bash
# A hall's own load takes its loan, and then some of its base. The preview of that load, and `job check`, must say what the devices then have.
# The bug: the preview said that no job would lose power, and the check counted on the whole base. WHAT=preview or check tries one of them.
source "$(dirname "$0")/../lib/sitelib.sh"
site 280kW; cluster east 1 --feed 400kW; cluster west 2; at east cap set 400kW >/dev/null || unfit "no cap"
admit east 120kW; admit west 120kW; reach east 140 20
at east job start big 'east[01-64]' >/dev/null || unfit "no job"
wrong=0; tries() { [[ ${WHAT:-$1} == "$1" ]]; }
at east load set chiller 60kW --dry-run | tee "$D/preview"
if tries preview && ! grep -qE '^big .* (99|100)(\.[0-9]+)?kW +-' "$D/preview"; then echo "the preview does not leave the job 100kW"; wrong=1; fi
at east load set chiller 60kW; reach east 100 20; sleep 2
if tries check && at east job check 'east[01-64]' --want 1.8kW; then echo "64 nodes are promised 1.8kW each, of 100kW"; wrong=1; fi
exit $wrong
