#!/bin/bash
# A site of 0.6.0 has a hall of 0.6.0 and one of this version, whose loads of 40kW each do not fit above the bases. The site is upgraded, and then the older hall.
# Right (halls.md; deploying.md): at each stage the nodes use what the loads leave of 260kW, and never more. Under the upgraded site, each reading is enforced.
# FIRST=hall upgrades the hall before the site. CONTROL=1 has only this version.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
old=${FORMAT6:?}; [ -z "${CONTROL:-}" ] || old=$WL
WL=$old site 260kW; WL=$old cluster east 1; cluster west 2; WL=$old admit east 120kW; admit west 120kW
read_loads() { for hall in east west; do at $hall load set chiller "$1" --wait 5s || [ "$site_is" = old ] || exit 1; done; }
loads_fit() {
	read_loads 10kW
	within 15 settings_are '>= 236000' || { echo "the nodes have only $(kw '')kW beside loads of 20kW"; exit 1; }
	read_loads 40kW
	settings_are '<= 180000' || { echo "the nodes have $(kw '')kW beside loads of 80kW"; exit 1; }
	within 15 settings_are '>= 176000' || { echo "the nodes have only $(kw '')kW beside loads of 80kW"; exit 1; }
}
all_work() { [ "$(at "$1" root list --json 2>/dev/null | jq 'all(.state == "leader" or .state == "follower")')" = true ]; }
upgrade() {
	sleep 2; : >"$D/peak.log"; bg peak python3 "$(dirname "$0")/peak.py" 180000; within 10 grep -q 'watching 128' "$D/peak.log" || unfit "the devices are not watched"
	for n in $(at "$1" root list | awk '$3 == "follower" { print $1 } $3 == "leader" { last = $1 } END { print last }'); do # a new leader of 0.6.0 forgets its load
		stop "$1$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/$1$n bg "$1$n" "$WL" root --cluster "$D/$1" --id "$n" --data "$D/$1-data-$n"
		sleep 1; within 20 all_work "$1" || unfit "the roots of $1 do not all work"
	done
	sleep 5; stop peak; grep '^over' "$D/peak.log" && exit 1
}
order="site east"; [ "${FIRST:-}" != hall ] || order="east site"
site_is=old; loads_fit
for cluster in $order; do
	upgrade "$cluster"; [ "$cluster" != site ] || site_is=new
	loads_fit
done
