#!/bin/bash
# A site of 260kW has 30kW above its halls' bases, which are the credit of hall a's cooling. Hall a still runs 0.6.0, in $FORMAT6. It is cut off, and
# just then hall b's cooling takes 30kW, for which b's own nodes have no room.
# Right (promises.md: `cap`; halls.md: a credit lasts through a cut): a has heard of no lower credit, so b's load is not called enforced.
# Wrong: the site takes a's last ping for an acknowledgement, and gives b the credit. The feed has 287kW until the link returns. CONTROL=1: hall a is of this version.
# shellcheck source=/dev/null
source "$(dirname "$0")/hallslib.sh"
first=$FORMAT6; [ -z "${CONTROL:-}" ] || first=$WL
site 260kW; WL=$first cluster a 1; cluster b 2; admit a 150kW; admit b 80kW
within 30 settings_are '>= 258000' || unfit "the halls do not use the cap"
must a load set cooling 30kW --wait 20s
{ within 20 settings_are '<= 230000' && sleep 3 && within 20 kw_is a '== 150' && throughout 3 kw_is a '== 150'; } || unfit "a's load has no credit"
nft "add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip saddr $NET.11-$NET.13 ip daddr $NET.1-$NET.3 meta l4proto udp drop
	add rule ip t in ip saddr $NET.1-$NET.3 ip daddr $NET.11-$NET.13 meta l4proto udp drop" || unfit "no cut"
at b load set cooling 30kW --wait 25s || { echo "b's load is not called enforced"; exit 0; }
throughout 3 settings_are '<= 200000' || { sleep 8; echo "a has $(kw a)kW and b $(kw b)kW, beside enforced loads of 60kW, under 260kW"; at site status; exit 1; }
