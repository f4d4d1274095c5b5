#!/bin/bash
# The agents of 250,000 nodes start at once, before any manager. No fault. It needs 16 idle cores; COUNT sets another size.
# Right (cluster.md: "They can start in any order"): the roots go on answering, so each `status` and each lowering of the cap takes under 3 s.
# Wrong: announcements filled the queue in which calls and managers' messages wait during a long entry, and nothing was answered for 10 s.
# CONTROL=1 starts a tenth of the agents.
[[ ${LARGE:-} ]] || { echo "this would starve every other script: run it alone, with LARGE=1"; exit 2; }
. "$(dirname "$0")/../lib/lib.sh"
count=${COUNT:-250000}; started=$((${CONTROL:-0} ? count / 10 : count))
NODES=$(printf 'n[000001-%06d]' "$count") CAP=$((count * 2500))W WATTLEASE_DEVICES=$RUNTIME_DIRECTORY/devices
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
own=$((${#cores[@]} > 16 ? 12 : ${#cores[@]} / 2)) # the roots and the operator keep these to themselves, as they would their machines
taskset -pc "$(IFS=,; echo "${cores[*]:0:own}")" $$ >/dev/null
roots --enclave-size 500
for ((first = 1; first <= started; first += 2500)); do
	GOMAXPROCS=1 bg agent taskset -c "$(IFS=,; echo "${cores[*]:own}")" "$WL" node --name "$(printf 'n[%06d-%06d]' $first $((first + 2499)))" --listen "$NET.20:0" --demand 2.5kW
done
began=$SECONDS slowest=0 cap=$((count * 2500))
timed() { local from=${EPOCHREALTIME/./} took; "$@"; took=$(((${EPOCHREALTIME/./} - from) / 1000)); ((took < slowest)) || slowest=$took; }
until timed wl status --json --timeout 30s >"$D/status"; jq -e ".simulated.nodes == $started" "$D/status" >/dev/null; do
	((SECONDS < began + 90)) || unfit "the roots have not recorded every node"
	timed wl cap set $((cap -= 1000))W --no-wait --timeout 30s >/dev/null
	sleep 0.2
done
echo "all were recorded after $((SECONDS - began)) s; the slowest call took $slowest ms; the sockets lost $(awk '$1 == "Udp:" { lost = $6 } END { print lost }' /proc/net/snmp) datagrams"
((slowest < 3000))
