#!/usr/bin/env bash
# Not a bug: a guard. A site of 0.6.0, in $FORMAT6, is upgraded one process at a time. It has a load with a TTL, a limit that starts meanwhile, a daily one, and three halls:
# a has a meter, circuits, holds and a quarantine; b has BMCs, a quarantine and a meter of its chiller; c has a scripted load, a minimum and a ramp. All run jobs, and two share nodes.
# Right (CHANGELOG.md, deploying.md): the settings and the other loads fit the cap and each limit, no lease runs out, what was set stays, and no energy is lost but while an agent was down.
# ORDER=book is the changelog's order. `halls` takes the halls before the site, `reverse` the readers and agents first, and a number shuffles all. Leaders come last, or first with LEADER=first.
# FAULTS=N stops after N processes, and then kills, pauses and cuts off processes of the mixed site, as SEED draws. Leases may then run out. CONTROL=1 starts with this version.
# BACK=early leaves one root of each cluster old, and then goes back. BACK=late goes back after the switch, by the backups, and may lose energy and leases.
# Takes 3 minutes.
# shellcheck source=/dev/null disable=SC2317,SC2329
NEW=$WL OLD=${FORMAT6:?}; [[ ${CONTROL:-} ]] || WL=$OLD
HERE=$(dirname "$(realpath "$0")"); source "$HERE/../lib/sitelib.sh"; source "$HERE/../lib/meterlib.sh"; cd "$D" || exit 2
BMCS=http://$NET.50:8000 wrong=0; declare -A runs down net=([site]="" [a]=1 [b]=2 [c]=3)
note() { echo "$(date +%T) $*"; }
bad() { note "WRONG: $*"; wrong=1; }
must() { at "$@" >"$D/said" 2>&1 || unfit "$* failed: $(cat "$D/said")"; }
# start NAME starts a process, such as a2, amanager1 or aknown, with the version that it last ran.
start() {
	local bin=${runs[$1]:-$WL} hall=${1:0:1} n=${1: -1}; [[ $1 != site* ]] || hall=site
	local own=(--cluster "$D/$hall") ip=$NET.${net[$hall]}
	case $1 in
	*manager?) bg "$1" "$bin" manager "${own[@]}" --id "$n" --listen "${ip}4:741$n";;
	*[123]) RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/$1 bg "$1" "$bin" root "${own[@]}" --id "$n" --data "$D/$hall-data-$n";;
	?busy) bg "$1" "$bin" node "${own[@]}" --name "${hall}[01-47]" --listen "${ip}5:7501" --demand 3kW;;
	?idle) bg "$1" "$bin" node "${own[@]}" --name "${hall}48" --listen "${ip}5:7502" --demand "${IDLE:-1kW}";;
	?known) bg "$1" "$bin" node "${own[@]}" --name "${hall}[49-64]" --listen "${ip}5:7503" --demand 2kW;;
	bbmcs) bg "$1" "$bin" node "${own[@]}" --redfish "$D/redfish.yaml" --listen "${ip}5:7402";;
	?reader?) CACHE_DIRECTORY=$D/cache-$1 bg "$1" "$bin" meter "${own[@]}" --file "$D/$hall.yaml" --token-file "$D/$hall.token";;
	esac
}
hall() { wl init "$D/$1" --nodes "$2" --cap "$3" --roots "$NET.${net[$1]}1,$NET.${net[$1]}2,$NET.${net[$1]}3" "${@:4}" >/dev/null; create_roots "$1" || unfit "$1 does not serve"; start "$1manager1"; start "$1manager2"; }
works() { status_is '.answering == .nodes and all(.roots[]; .state == "leader" or .state == "follower")' --cluster "$D/$1"; }
caught() { at "$1" node list --state quarantined 2>/dev/null | grep -q "^$2 "; }
sender() { while :; do at "$1" load set "$2" "$((10000 + RANDOM % 300))W" --ttl 30s --fallback 14kW --no-wait &>/dev/null; sleep 2; done; }
metered() { at "$1" status | grep -q '^load .*metered'; }

site 400kW
bg mock python3 "$HERE/../machines/bmcs.py" "$NET.50" control 16; within 10 curl -sfo /dev/null "$BMCS" || unfit "the mock does not run"
(umask 077; echo secret >password)
printf 'nodes: "n[1-16]"\naddress: "http://%s.50:[8001-8016]"\nverify: false\nuser: capper\npassword_file: password\nstate: state\nlate: 10s\n' "$NET" >redfish.yaml
hall a 'a[01-64]' 220kW; hall c 'c[01-64]' 220kW; hall b 'n[1-16]' 46kW --type 'name=bmc nodes=n[1-16] min=1.2kW max=3.1kW device=redfish mode=enforce'
curl -sf "$BMCS/n1,n2" -d '{"demand": 1100}'
for name in abusy aknown cbusy cknown cidle bbmcs; do start $name; done; IDLE=3kW start aidle
printf 'a01 a47 0 1 3000\na48 a48 0 1 1000\na49 a64 0 1 2000\n' >meters/demand
meter 0 nodes=a01:a64 other=10000 late=1; meter 1 other=3000; meter 2 nodes=a01:a16 other=2000 late=1; meters
{ echo "meters: [{name: building, includes_nodes: true, other_most: 20kW, other_rise: 2kW, late: 1s, $(modbus 0)}]"
	echo "circuits: [{name: rack, includes_nodes: true, other_most: 5kW, other_rise: 1kW, late: 1s, $(modbus 2)}]"; } >a.yaml
echo "meters: [{name: chiller, includes_nodes: false, other_most: 5kW, other_rise: 500W, $(modbus 1)}]" >b.yaml
for name in a b c; do within 40 works $name || unfit "$name does not work"; done
for name in a c; do must $name floor set "${name}[49-64]" 2.1kW; done
must a node set 'a[01-08]' --when-cut-off keep; must a node set 'a[17-24]' --reclaim-after 1m; must a circuit add rack 'a[01-16]' 44kW; must a circuit add row 'a[01-32]' 85kW
wl device hold a48 3.1kW >/dev/null; must a node set a48 --max 2kW --no-wait
within 60 at b cap set 40kW --no-wait &>/dev/null || unfit "b has no limits"; curl -sf "$BMCS/n16" -d '{"ignores": ["Node"]}'
within 40 caught a a48 || unfit "a48 is not caught"; stop aidle; start aidle; must a node set a48 --max 3.1kW --no-wait
within 60 caught b n16 || unfit "n16 is not caught"; curl -sf "$BMCS/n16" -d '{"demand": 1000}'; must b cap set 46kW --no-wait
for name in a:115kW c:110kW b:30kW; do must site hall add "${name%:*}" "${name#*:}"; at site hall ticket "${name%:*}" | at "${name%:*}" site join - --no-wait >/dev/null || unfit "no joining"; done
for name in a b; do must $name token create meter --role meter --out $name.token; start ${name}readerx; done; start areadery
bg pumps sender site pumps; bg fans sender c fans
must site hall minimum c 125kW --no-wait; must c ramp set 600kW/min --band 20kW --no-wait
for name in a c; do must $name job start busy "${name}[01-32]" --lockstep; must $name job start urgent "${name}[33-47]" --priority high; must $name job set urgent --max 2.6kW --no-wait; done
must a job start known 'a[49-64]' --account physics; at c job start known 'c[49-64]' --gpus 3 --account physics >/dev/null & must c job start sharer 'c[49-64]' --gpus 1 --account art
must b job start known 'n[1-2]' --account physics; must b job start busy 'n[3-15]'
{ within 40 metered a && within 40 metered b; } || unfit "the meters do not count"
for name in site a b c; do within 60 status_is '.standing == "enforced"' --cluster "$D/$name" || { at $name status; unfit "$name is not enforced"; }; done
# The other loads draw 10kW each at the site, in a and in c, and 3kW in b.
soon=$(($(date +%s) + ${SOON:-45}))
must site limit add dr 360kW --from "$(date -u -d @$soon +%FT%TZ)" --for 25s; must site limit add nightly 350kW --days mon-sun --from "$(date -d '+3 hours' +%H:%M)" --for 1h
must a limit add cdu 36kW --circuit rack --from "$(date -u -d @$((soon + 15)) +%FT%TZ)" --for 25s; must b limit add later 38kW --from +2h --for 1h
printf '%s\n' "cap 0 inf 367000 all a c99" "dr $soon $((soon + 25)) 327000 all a c99" "rack 0 inf 42000 - a01 a16" "row 0 inf 85000 - a01 a32" "cdu $((soon + 15)) $((soon + 40)) 34000 - a01 a16" >bounds
facts() { local name; for name in site a b c; do
	at $name status --json | jq -c '{cap_w, feed_w}'; at $name limit list | grep -oE '^(nightly|later) +[0-9.]+kW' | tr -s ' '; at $name load list | awk '{ print $1 }'
	[[ $name = site ]] || { at $name node list --state quarantined | awk '{ print $1 }'; at $name job list --json | jq -c '[.. | objects | select(has("priority")) | {id, priority, account, min_w, max_w}] | sort'; }
	done; at site hall list --json | jq -c '[.. | objects | select(has("base_w")) | {name, base_w, minimum_w}]'; }
sleep 3; facts >before; for name in site a b c; do must $name backup $name.backup; done
bg watch python3 "$HERE/wholesite.py" "$D" "$BMCS"; note "set up; the limit starts at $(date -d @$soon +%T)"

roots_of() { echo "$1"{:,:,:}; } # which root comes next is decided when its turn comes
rest=(amanager1 amanager2 bmanager1 bmanager2 cmanager1 cmanager2 abusy aidle aknown bbmcs cbusy cidle cknown areaderx areadery breaderx)
book="$(roots_of site) $(roots_of a) $(roots_of b) $(roots_of c) ${rest[*]}"
case ${ORDER:=book} in
book) order=$book;;
halls) order="$(roots_of a) $(roots_of b) $(roots_of c) ${rest[*]} $(roots_of site)";;
reverse) order=$(tr ' ' '\n' <<<"$book" | tac);;
*) order=$(python3 -c 'import random, sys; steps = sys.argv[2].split(); random.Random(sys.argv[1]).shuffle(steps); print(*steps)' "$ORDER" "$book");;
esac
[[ ${BACK:-} != early ]] || order="site: site: a: a: b: b: c: c: ${rest[*]}"
next_root() { local n; for n in $(at "$1" root list | awk '$3 == "follower" { print $1 } $3 == "leader" { last = $1 } END { print last }' | if [[ ${LEADER:-} = first ]]; then tac; else cat; fi); do [[ ${runs[$1$n]:-} ]] || { echo "$n"; return; }; done; }
upgrade() {
	local name=$1 hall=${1%:} n began
	if [[ $name = *: ]]; then within 30 works "$hall" || bad "$hall does not work"; n=$(next_root "$hall"); name=$hall$n; within 30 at "$hall" root can-stop "$n" &>/dev/null || bad "$name cannot stop"; fi
	note "upgrading $name"; began=$(date +%s%3N); stop "$name"; runs[$name]=${TO:-$NEW}; mv "$name.log" "$name.old"; start "$name"
	case $name in ?known|bbmcs) within 30 grep -qs 'agent started' "$name.log"; down[${name:0:1}]=$((${down[${name:0:1}]:-0} + $(date +%s%3N) - began));; esac
	sleep 2.2
}
fault() {
	local all=({site,a,b,c}{1,2,3} {a,b,c}manager{1,2} areaderx breaderx) name hall pid
	name=${all[RANDOM % ${#all[@]}]}; hall=${name:0:1}; [[ $name != site* ]] || hall=site
	[[ $name != "$hall"[123] ]] || name=$hall$(at "$hall" root list | awk '$3 == "leader" { n = $1 } END { print n ? n : 1 }')
	pid=PID_$name
	case $((RANDOM % 4)) in
	0|1) note "killing $name (${runs[$name]:+new})"; crash "$name"; sleep 2; start "$name";;
	2) note "pausing $name (${runs[$name]:+new})"; kill -STOP "${!pid}"; sleep 3; kill -CONT "${!pid}";;
	3) [[ $hall != site ]] || hall=c; note "cutting $hall from its site"
		nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr $NET.1-$NET.3 ip saddr $NET.${net[$hall]}1-$NET.${net[$hall]}3 drop
			add rule ip cut in ip saddr $NET.1-$NET.3 ip daddr $NET.${net[$hall]}1-$NET.${net[$hall]}3 drop"; sleep 8; nft delete table ip cut;;
	esac
	sleep 3; within 30 works "$hall" || bad "$hall does not work"
}
count=0; for step in $order; do
	if [[ $((count++)) = "${FAULTS:-}" ]]; then touch excused; RANDOM=${SEED:-1}; for _ in {1..10}; do fault; done; sleep 3; rm excused; fi
	upgrade "$step"
done

WL=$NEW
go_back() {
	local name n restoring=(); sleep 10; touch excused; kill "$PID_pumps" "$PID_fans"
	for name in "${!runs[@]}"; do stop "$name"; done; runs=(); WL=$OLD; rm -r ./*-data-? ./*/roots/mark-*
	for name in site:400kW a:220kW b:46kW c:220kW; do for n in 1 2 3; do
		at "${name%:*}" restore "${name%:*}.backup" --id $n --data "${name%:*}-data-$n" --cap "${name#*:}" --exit &>>restore.log & restoring+=($!)
	done; done
	wait "${restoring[@]}"; for name in {site,a,b,c}{1,2,3} "${rest[@]}"; do start "$name"; done; bg pumps sender site pumps; bg fans sender c fans
	for name in a b c site; do within 40 at $name confirm --yes --no-wait &>said || bad "$name is not confirmed: $(cat said)"; done
	within 90 settings_are '> 290000' || bad "the halls borrow nothing"
}
case ${BACK:-} in
early) for name in "${!runs[@]}"; do TO=$OLD upgrade "$name"; done; WL=$OLD;;
late) go_back;;
esac
for name in site a b c; do within 40 status_is '.standing == "enforced" and all(.warnings[]?; .code != "upgrade_unfinished")' --cluster "$D/$name" || bad "$name is not upgraded and enforced"; done
sleep 8; facts >after; diff before after || bad "something was forgotten"
stop watch; grep -E '^(over|fell)|Error' watch.log | awk '$2 != at { print } { at = $2 }' | head -n 30 | grep . && bad "the devices say so"
(($(grep -c ^sum watch.log) > 50)) || unfit "too few looks"
[[ ${BACK:-} != late ]] || { for name in site a b c; do at $name status; done; exit $wrong; }
billed() { at "$1" job show "$2" --json | jq -e --argjson down "${down[$1]}" --argjson watts "$3" --argjson slack "$4" 'def seconds: sub("\\.[0-9]+"; "") | fromdate;
	(.running | not) and .gap_s <= $down / 1000 + $slack and (.energy_j / .measured_s / $watts - 1 | fabs) < 0.01 and (.measured_s + .gap_s - (.ended | seconds) + (.started | seconds) | fabs) <= 1' >/dev/null; }
at c job end known >/dev/null & at c job end sharer >/dev/null; wait $! # together, or one would pay for all in between
while read -r name job watts slack; do
	{ at "$name" job end "$job" >/dev/null && within 20 billed "$name" "$job" "$watts" "$slack"; } || bad "the bill of $job in $name"
	echo "$name $job, down ${down[$name]} ms: $(at "$name" job show "$job" --json | jq -c '{started, ended, watts: (.energy_j / .measured_s), measured_s, gap_s}')"
done <<<$'a known 32000 0.3\nb known 2200 6\nc known 24000 0.3\nc sharer 8000 0.3'
for name in site a b c; do at $name restore $name.backup --dry-run &>/dev/null || bad "the backup of $name does not open"; at $name status | grep -E "^(ceiling|warning)"; done
at site limit show dr | grep -E '^(met|over)'; grep ^sum watch.log | awk 'NR % 10 == 0'
[[ -z ${KEEP:-} ]] || cp -a "$D" "$KEEP"
exit $wrong
