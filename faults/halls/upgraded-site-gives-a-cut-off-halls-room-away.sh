#!/bin/bash
# A site of 0.6.0, in $FORMAT6, has 50kW above its halls' bases, and has made room for 40kW of hall a's cooling. Both halls are of this version. A is cut off, and
# the site is upgraded. Hall b's cooling then takes 20kW.
# Right (promises.md: `cap`; halls.md: a credit lasts through a cut): a goes on by the site's last word, so the site holds those 40kW, and b's own nodes pay.
# Wrong: a's first credit is only what its nodes cannot give, so b gets the rest. Both loads are called enforced, with more than 260kW on the feed until the link returns.
# CONTROL=1: the site is upgraded before the cut.
NEW=$WL WL=$FORMAT6
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 260kW; WL=$NEW; cluster a 1; cluster b 2; admit a 120kW; admit b 90kW
serves() { at site status --json | jq -e "$1" >/dev/null; }
upgrade() {
	local n
	for n in 1 2 3; do
		within 30 at site root can-stop $n >/dev/null || unfit "root $n cannot stop"
		stop "site$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/site$n bg "site$n" "$NEW" root --cluster "$D/site" --id $n --data "$D/site-data-$n"
		sleep 2; within 30 serves 'all(.roots[]; .state == "leader" or .state == "follower")' || unfit "root $n is not back"
	done
	within 60 serves 'all(.warnings[]?; .code != "upgrade_unfinished")' || unfit "the upgrade does not end"
	sleep 3
}
{ at a load set cooling 40kW --wait 20s && within 20 settings_are '>= 218000' && within 10 settings_are '<= 220000'; } || unfit "a's load got no room"
[ -z "${CONTROL:-}" ] || upgrade
nft "add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip saddr $NET.11-$NET.13 ip daddr $NET.1-$NET.3 meta l4proto udp drop
	add rule ip t in ip saddr $NET.1-$NET.3 ip daddr $NET.11-$NET.13 meta l4proto udp drop" || unfit "no cut"
[ -n "${CONTROL:-}" ] || upgrade
sleep 6
at b load set cooling 20kW --wait 20s || unfit "b's load, which its own nodes and the free 10kW can pay, is not enforced"
throughout 10 settings_are '<= 200000' || { sleep 5; echo "a has $(kw a)kW and b $(kw b)kW, beside enforced loads of 60kW, under 260kW"; at site status; exit 1; }
