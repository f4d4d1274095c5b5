#!/bin/bash
# A hall leaves with watched nodes, and joins again.
# Right (halls.md): its ticket stays its own, so the site takes it back with no warning. CONTROL=1 watches no node.
# Wrong: the site turns it away for some seconds, says that the hall belongs to another cluster, and advises `site leave --force`.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; sleep 3; admit east 100kW
[ -n "${CONTROL:-}" ] || at east node set 'east[01-08]' --mode watch || exit 2
sleep 2; at east site leave --wait 5s || exit 2; sleep 2
at site hall ticket east | at east site join - --wait 20s || exit 1
warned=$(for _ in $(seq 20); do at site status; sleep 0.5; done | grep -c hall_uncounted)
echo "$warned of 20 looks after the joining warn of a stranger"; ((warned == 0))
