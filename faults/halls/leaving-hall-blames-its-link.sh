#!/bin/bash
# A hall of `bmc` devices leaves its site, which takes a few seconds as it waits for its sensors. No link fails.
# Right (C26, H11): the site warns of no link. Wrong: it says that the hall does not hear it, and to check the link. CONTROL=1 does not leave.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 190kW; cluster east 1 --device bmc; sleep 3; admit east 100kW; (reach east 190 40) || exit 2
[[ -n ${CONTROL:-} ]] || at east site leave --no-wait || exit 2
for _ in {1..20}; do at site status | grep hall_cut_off; sleep 0.5; done | uniq -c | tee "$D/warned"
at site history; [[ ! -s $D/warned ]]
