#!/bin/bash
# A hall's keys are changed as security.md says, and 20 s later it joins again with a newly printed ticket. All roots and links are sound throughout.
# Right (C26, as in hall-restore-blames-site-roots): the site keeps its leader, and neither side blames a root. CONTROL=1 joins at once.
# Wrong: the time with no usable ticket counts as the site's silence. The site holds two elections, and tells the operator to check the network of two roots.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster a 1; sleep 3; admit a 90kW; cd "$D" && at a backup b || exit 2
wl init new --roots "$NET.11,$NET.12,$NET.13" --nodes 'a[01-64]' --cap 190kW >/dev/null
signal KILL a; stop amanager; stop aagent; rm -rf a a-data-?; mv new a; run_roots a restore --live b --cap 190kW --new-tokens
bg amanager "$WL" manager --cluster "$D/a" --id 1 --listen "$NET.14:0"; bg aagent "$WL" node --cluster "$D/a" --name 'a[01-64]' --listen "$NET.15:0" --demand 3kW
at a confirm --yes >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || sleep 20
at site hall ticket a | at a site join - || exit 2
sleep 5; at site history; { at site status; at a status; } | grep ^warn | tee status; ! grep -q root_slow status
