#!/bin/bash
# An operator gives one hall's ticket to a second cluster, so that both would take the same base.
# Right: the second one's joining is never called enforced, the site warns of it, and the first keeps its loan.
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; cluster west 2; admit east 100kW
for _ in {1..40}; do at west cap set 190kW >/dev/null; done # so that its leader seems the later one
at site hall ticket east | at west site join - --wait 3s && exit 1
at site status | grep hall_uncounted || exit 1
reach east 150 0
at west site leave --force
