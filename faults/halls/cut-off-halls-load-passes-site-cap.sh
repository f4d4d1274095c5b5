#!/bin/bash
# Hall a loses the link to its site, and goes down to its base of 120kW. Hall b is lent the rest of 300kW. The meter of a's cooling then reads 35kW, which the site cannot hear.
# Right: the nodes and the cooling fit 300kW, since a can take from its base what the site has not counted, or a does not call the reading enforced. CONTROL=1 leaves the link alone.
# Wrong: both levels say "enforced" at 335kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster a 1; cluster b 2; sleep 2; admit a 120kW; admit b 90kW; (reach b 150 30) || exit 2
if [ -z "${CONTROL:-}" ]; then
	nft "add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip saddr $NET.11-$NET.13 ip daddr $NET.1-$NET.3 meta l4proto udp drop" || exit 2
	(reach b 180 30) || exit 2
fi
at a load set cooling 35kW --wait 10s; enforced=$?; sleep 6
at site status; at a status; echo "the nodes take $(kw '')kW, and the cooling 35kW"
((enforced == 5)) || settings_are '<= 265000'
