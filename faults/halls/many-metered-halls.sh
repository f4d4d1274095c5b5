#!/bin/bash
# A site has 256 halls, the most that it takes, and each has a meter. The last 16 are live, and send a noisy reading every second. To spare the
# machine the others have stopped, so the site counts their fallbacks. It needs 3 idle cores; LIVE=256 needs over 32, and HALLS sets another number.
# Right (promises.md, cap_change and reuse): a lowering at the site is enforced within 5 s, its leader stays, and the halls use their loans.
# Wrong: each step of the site's leader cost the cube of the number of halls with loads, which filled its core. With 16 live halls that
# showed only in the figures printed: a lowering took 1.7 s, and not 0.3. CONTROL=1 has no loads.
. "$(dirname "$0")/../lib/sitelib.sh"
HALLS=${HALLS:-256} LIVE=${LIVE:-16}
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
own=$((${#cores[@]} > 8 ? 3 : 1)) # the site's roots keep these to themselves, as they would their machines
on() { taskset -pc "$(IFS=,; echo "$*")" $$ >/dev/null; }
on "${cores[@]:0:own}"; site $((HALLS * 7500 + LIVE * 2500))W; on "${cores[@]:own}"

# Each hall has four nodes that want 3kW, a base of 6kW, and its disks in memory.
start_hall() {
	local name=h$1 net=127.$((101 + $1 / 200)).$(($1 % 200)) n memory
	wl init "$D/$name" --nodes "${name}n[1-4]" --cap 12kW --feed 20kW --roots "$net.1,$net.2,$net.3" >/dev/null || unfit "init failed"
	for n in 1 2 3; do
		memory=$RUNTIME_DIRECTORY/$name-$n; mkdir "$memory"
		RUNTIME_DIRECTORY=$memory bg hall "$WL" root --create --cap 12kW --cluster "$D/$name" --id $n --data "$memory/data"
	done
	bg hall "$WL" manager --cluster "$D/$name" --id 1 --listen "$net.4:0"
	bg hall "$WL" node --cluster "$D/$name" --name "${name}n[1-4]" --listen "$net.5:0" --demand 3kW
}
join() {
	at site hall add "h$1" 6kW --no-wait && at site hall ticket "h$1" | at "h$1" site join - --wait 20s --timeout 20s &&
		{ [ -n "${CONTROL:-}" ] || at "h$1" load set cooling 1kW --ttl 5m --fallback 1.5kW; }
}
export GOMAXPROCS=1
for ((first = 1; first <= HALLS; first += LIVE)); do
	((first == 1)) || { kill -KILL "${PIDS[@]}"; wait "${PIDS[@]}" 2>/dev/null; rm -rf "$RUNTIME_DIRECTORY"/h*; }
	PIDS=() joins=()
	for ((h = first; h < first + LIVE; h++)); do start_hall $h; done
	for ((h = first; h < first + LIVE; h++)); do join $h >/dev/null & joins+=($!); done
	for id in "${joins[@]}"; do wait "$id" || { echo "the site fails with $((h - 1)) halls"; exit 1; }; done
	echo "$((h - 1)) halls have joined after $SECONDS s"
done
sleep 6 # for the loans of those that have stopped
D=$D NET=$NET python3 "$(dirname "$0")/metered.py" "$HALLS" "$LIVE" "$PID_site1" "$PID_site2" "$PID_site3"
