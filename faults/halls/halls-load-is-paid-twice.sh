#!/bin/bash
# A site of 300kW has two busy halls, with bases of 210kW in all, and a limit of 215kW saved for tomorrow. Hall a's cooling then takes 40kW. There is no fault.
# Right (promises.md: `reuse`): the nodes get the site's ceiling of 260kW today.
# Wrong: the site takes all 40kW off the loans, but credits only the 5kW that fit tomorrow, so hall a takes 35kW off its nodes as well. They have 225kW until the limit has ended.
# HOW=fallback: in the place of the limit, the site has a load of 0W whose fallback is 85kW. CONTROL=1: it has neither.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster a 1; cluster b 2; admit a 120kW; admit b 90kW
if [ -n "${CONTROL:-}" ]; then :
elif [ "${HOW:-}" = fallback ]; then at site load set pumps 0W --ttl 1h --fallback 85kW || unfit "no load at the site"
else at site limit add dr 215kW --from "$(date -u -d '+24 hours' +%FT%TZ)" --until "$(date -u -d '+25 hours' +%FT%TZ)" || unfit "no limit"
fi
within 30 settings_are '>= 298000' || unfit "the halls do not use the cap"
{ at a load set cooling 40kW --wait 20s && within 10 settings_are '<= 260000'; } || unfit "the load got no room"
within 20 settings_are '>= 258000' || { echo "the nodes have $(kw '')kW"; at site status; exit 1; }
