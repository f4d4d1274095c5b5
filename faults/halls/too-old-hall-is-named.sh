#!/bin/bash
# A hall of 0.5.0, which tells of no loads, is given a ticket of a site of this version.
# Right (deploying.md: an older program "gets no lease"): it borrows nothing, and the site's `status` names it. Wrong: it was lent 110kW, with a warning.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
is_named() { at site status | grep 'hall a runs a wattlease older than 0.6.0'; }
site 380kW; WL=$FORMAT5 cluster a 2
at site hall add a 80kW || unfit "the hall is not added"
at site hall ticket a | WL=$FORMAT5 at a site join - --no-wait || unfit "the ticket is not taken"
lends_nothing() { at site status --json | jq -e '.held_w == 0' >/dev/null; }
within 20 is_named && within 15 lends_nothing && throughout 5 lends_nothing
