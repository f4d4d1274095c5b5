#!/bin/bash
# A site has one hall of at most 198kW, and a later limit of 400kW that is called enforced. One node of that hall gets a hold. A second hall is then added, with a base of 10kW.
# Right (limits.md: a change is refused if it would not fit a coming limit beside "what nodes with holds can keep"): it fits, and is accepted. CONTROL=1 leaves the hold out.
# Wrong: a hall with any hold counts for 10GW, so the site refuses, and advises raising the limit to 10.00009GW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 460kW; cluster a 2; admit a 80kW; reach a 190 30
at site limit add dr 400kW --from +1h --for 1h || unfit "the limit is not saved"
[[ ${CONTROL:-} ]] || at a node set a01 --when-cut-off keep || unfit "the hold is not enforced"
at site hall add c 10kW
