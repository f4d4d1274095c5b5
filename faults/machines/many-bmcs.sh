#!/bin/bash
# One agent caps COUNT nodes through as many mock BMCs. The cap is lowered while a twentieth of them are silent, and again just after the agent was killed.
# Right (redfish.md): the draw follows a lowering within 11 s.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
count=${COUNT:-1000}; NODES=$(printf 'n[0001-%04d]' "$count"); . "$(dirname "$0")/../lib/lib.sh"; cd "$D" || exit 2
bg mock "$WL" device mock --nodes "$NODES"; within 20 test -f mock/meters.yaml || unfit "no mock"
CAP=$((count * 2900))W roots --type "name=bmc nodes=$NODES min=1.2kW max=3.1kW device=redfish mode=enforce"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bmcs() { bg agent "$WL" node --redfish mock/redfish.yaml --listen "$NET.20:7402"; }
drawn() { wl device mock show | awk '$1 == "total" { print int($NF * ($NF ~ /MW/ ? 1000000 : 1000)) }'; }
at_most() { (($(drawn) <= $1 * count)); }; over() { ! at_most "$1"; }
lower() { wl cap set $(($1 * count))W --no-wait >/dev/null || unfit "no lowering"; local began=$EPOCHREALTIME; within 60 at_most "$1"; jq -n "$EPOCHREALTIME - $began"; }
bmcs; within 90 status_is '.answering == .nodes' && within 90 at_most 2900 && within 90 over 2700 || unfit "the nodes have no watts"; sleep 10
wl device mock set "$(printf 'n[0001-%04d]' $((count / 20)))" --fault silent; sleep 10; first=$(lower 2400); echo "the draw fit after $first s"
crash agent; bmcs; sleep 35; second=$(lower 2000); echo "and after $second s"; wl status; tail -n 5 agent.log | cut -c1-250; jq -en "$first < 11 and $second < 11"
