#!/bin/bash
# A site of 300kW has two busy halls, and a limit of 215kW saved for tomorrow. Hall a still runs 0.6.0, in $FORMAT6.
# Its nodes `keep` their settings of 150kW, and their agent dies. A's cooling then takes 40kW.
# Right (halls.md: a hall's loads count at its site, and a lowering cuts the other halls for nodes that may not fall): b is cut to 110kW within 5 s.
# Wrong: the site takes it that a pays for what does not fit tomorrow, and lends that room to b. The feed has 340kW for as long as the agent is down,
# and the site says that its ceiling is enforced. CONTROL=1: no limit.
# shellcheck source=/dev/null
source "$(dirname "$0")/hallslib.sh"
site 300kW; WL=$FORMAT6 OWN=400kW bare a 1 64; WL=$FORMAT6 busy a 'a[001-064]' 3kW; bare b 2 64; busy b 'b[001-064]' 3kW; heard a b; admit a 120kW; admit b 90kW
must a node set 'a[001-064]' --when-cut-off keep # first, as a hall that gets holds after the limit is cut for it at once
[ -n "${CONTROL:-}" ] || must site limit add dr 215kW --from +24h --no-wait
{ within 30 settings_are '>= 298000' && within 30 kw_is a '>= 148' && throughout 3 kw_is a '>= 148'; } || unfit "the halls do not share the cap"
pid=PID_aagent; kill -KILL "${!pid}"; sleep 6
kw_is a '>= 148' || unfit "a's nodes do not keep their settings"
must a load set cooling 40kW --no-wait
{ within 20 settings_are '<= 260000' && throughout 8 settings_are '<= 260000'; } || { echo "a has $(kw a)kW and b $(kw b)kW, beside a load of 40kW, under 300kW"; at site status; exit 1; }
