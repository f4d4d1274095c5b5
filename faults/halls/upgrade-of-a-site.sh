#!/usr/bin/env bash
# A site and two halls of 0.6.0, in $FORMAT6, are upgraded one process at a time: hall a, then the site, then hall b. So each hall meets a site of the other version.
# Each hall has nodes with both kinds of hold, a job that the site's cap holds back, and one that draws a known 2.5kW a node.
# Right: no lease ends, no busy node is at its floor, no hall falls to its base, and the settings fit the cap. The known jobs pay for all their time but that in which their agent was down.
NEW=$WL WL=$FORMAT6; source "$(dirname "$0")/../lib/sitelib.sh"
answer() { at "$1" status --json | jq -e '.answering == .nodes and all(.roots[]; .state == "leader" or .state == "follower")' >/dev/null; }
manager() { bg "$1manager$3" "$WL" manager --cluster "$D/$1" --id "$3" --listen "$NET.${2}4:0"; }
agents() {
	bg "$1agent" "$WL" node --cluster "$D/$1" --name "$1[01-48]" --listen "$NET.${2}5:0" --demand 3kW
	known "$@"
}
known() { bg "$1known" "$WL" node --cluster "$D/$1" --name "$1[49-64]" --listen "$NET.${2}5:0" --demand 2.5kW; }
hall() {
	wl init "$D/$1" --nodes "$1[01-64]" --cap 190kW --roots "$NET.${2}1,$NET.${2}2,$NET.${2}3" >/dev/null; create_roots "$1" || unfit "$1 does not serve"
	manager "$@" 1; manager "$@" 2; agents "$@"
	{ within 30 answer "$1" && at "$1" floor set "$1[49-64]" 2.6kW && at "$1" node set "$1[01-16]" --when-cut-off keep && at "$1" node set "$1[17-32]" --reclaim-after 1m; } >/dev/null || unfit "$1 has no holds"
	admit "$1" 110kW
	{ at "$1" job start busy "$1[01-48]" && at "$1" job start known "$1[49-64]" --account physics; } >/dev/null || unfit "$1 has no jobs"
}
lent() { (($(kw a) > 140 && $(kw b) > 140 && $(kw '') <= 300)); }
watch_devices() { until [ -e "$D/end" ]; do "$NEW" device show --json | jq -c --arg at "$(date +%T.%3N)" '{at: $at, sum: map(.setting_w) | add,
	least: [group_by(.node[:1])[] | map(.setting_w) | add] | min, fallen: map(select(.node[1:] <= "48" and .setting_w <= .floor_w or .node[1:] > "16" and .left_us == 0).node)}'; sleep 0.05; done; }
upgrade_roots() {
	local n
	for n in 1 2 3; do
		within 30 at "$1" root can-stop $n >/dev/null || exit 1
		stop "$1$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/$1$n bg "$1$n" "$NEW" root --cluster "$D/$1" --id $n --data "$D/$1-data-$n"
		sleep 2; within 30 answer "$1" || exit 1
	done
}
upgrade_hall() {
	local n began
	upgrade_roots "$1"
	for n in 1 2; do stop "$1manager$n"; WL=$NEW manager "$@" $n; sleep 3; done
	stop "$1agent"; bg "$1agent" "$NEW" node --cluster "$D/$1" --name "$1[01-48]" --listen "$NET.${2}5:0" --demand 3kW; sleep 2
	began=$(date +%s%3N); stop "$1known"; : >"$D/$1known.log"; WL=$NEW known "$@"
	within 30 grep -q 'agent started' "$D/$1known.log" || exit 1
	printf -v "down_$1" %s $(($(date +%s%3N) - began)); sleep 2; within 30 answer "$1" || exit 1
}
upgraded() { at "$1" status --json | jq -e 'all(.warnings[]?; .code != "upgrade_unfinished")' >/dev/null; }
billed() {
	local down=down_$1
	at "$1" job show known --json | jq -e --argjson down "${!down}" 'def seconds: sub("\\.[0-9]+"; "") | fromdate;
		(.running | not) and (.earlier | length) == 0 and .gap_s <= $down / 1000 + 0.3 and (.energy_j / .measured_s / 16 / 2500 - 1 | fabs) < 0.01
		and (.measured_s + .gap_s - (.ended | seconds) + (.started | seconds) | fabs) <= 1' >/dev/null
}

site 300kW; hall a 1; hall b 2
within 30 lent || unfit "the halls have no loans"
sleep 3; bg devices watch_devices
upgrade_hall a 1; upgrade_roots site; upgrade_hall b 2
WL=$NEW; for name in site a b; do within 30 upgraded $name || exit 1; done
at site hall minimum a 120kW >/dev/null || exit 1 # which needs the new format
touch "$D/end"; wait "$PID_devices"
wrong=0
jq -c 'select(.fallen != [] or .least < 120000)' "$D/devices.log" | head | grep . && wrong=1
# One look reads the devices in turn, so it may count watts that move on both sides. Two looks in a row do not.
jq -sc '. as $l | range(1; length) | select($l[.].sum > 300000 and $l[. - 1].sum > 300000) | $l[.]' "$D/devices.log" | head | grep . && wrong=1
echo "$(wc -l <"$D/devices.log") looks at the devices"; (($(wc -l <"$D/devices.log") > 50)) || unfit "too few looks"
for name in a b; do
	at $name job end known >/dev/null && within 10 billed $name || wrong=1
	at $name job show known --json | jq -c '{started, ended, energy_j, measured_s, gap_s}'; down=down_$name; echo "its agent was down for at most ${!down} ms"
	[ "$(at $name node list --json | grep -c keep)" != 0 ] && at $name job list | grep -q '^busy ' || wrong=1
done
exit $wrong
