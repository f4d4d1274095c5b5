#!/bin/bash
# A site has 256 live halls, the most that it takes, and each sends a noisy reading of its cooling every second. No fault. It needs 32 idle cores; HALLS=32 needs 6.
# Right (promises.md, cap_change and reuse): a lowering at the site is enforced within 5 s, its leader stays, and the halls use their loans.
# Wrong: each step of the site's leader cost the cube of the number of halls, so it stopped answering, and every hall went down to its base.
# CONTROL=1 sends no readings.
[[ ${LARGE:-} ]] || { echo "this would starve every other script: run it alone, with LARGE=1"; exit 2; }
. "$(dirname "$0")/../lib/sitelib.sh"
HALLS=${HALLS:-256}
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
own=$((${#cores[@]} > 8 ? 3 : 1)) # the site's roots keep these to themselves, as they would their machines
on() { taskset -pc "$(IFS=,; echo "$*")" $$ >/dev/null; }
on "${cores[@]:0:own}"; site $((HALLS * 10))kW; on "${cores[@]:own}"

# Each hall has four nodes that want 3kW. To spare this machine, its disks are in memory, and its third root stops once it has joined.
net() { echo "127.$((101 + $1 / 200)).$(($1 % 200))"; }
prepare() { wl init "$D/h$1" --nodes "h$1n[1-4]" --cap 12kW --feed 20kW --roots "$(net "$1").1,$(net "$1").2,$(net "$1").3" && at site hall add "h$1" 6kW --no-wait && at site hall ticket "h$1" >"$D/h$1/ticket"; }
join() { at "h$1" site join - --no-wait --timeout 60s <"$D/h$1/ticket"; }
for_all() {
	local lane h lanes=()
	for lane in {1..16}; do for ((h = lane; h <= HALLS; h += 16)); do "$1" $h >/dev/null || exit; done & lanes+=($!); done
	for lane in "${lanes[@]}"; do wait "$lane" || unfit "$1 failed"; done
}
export GOMAXPROCS=1; thirds=()
for_all prepare
for ((h = 1; h <= HALLS; h++)); do
	for n in 1 2 3; do
		mkdir "$RUNTIME_DIRECTORY/h$h-$n"
		RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/h$h-$n bg hall "$WL" root --create --cap 12kW --cluster "$D/h$h" --id $n --data "$RUNTIME_DIRECTORY/h$h-$n/data"
	done
	thirds+=("$PID_hall")
	bg hall "$WL" manager --cluster "$D/h$h" --id 1 --listen "$(net $h).4:0"
	bg hall "$WL" node --cluster "$D/h$h" --name "h${h}n[1-4]" --listen "$(net $h).5:0" --demand 3kW
done
for_all join
kill "${thirds[@]}"
within 60 status_is ".answering == $((HALLS * 4)) and .setting_w > 0.9 * .cap_w" --cluster "$D/site" || echo "the halls do not use the cap"
echo "up after $SECONDS s"
D=$D NET=$NET python3 "$(dirname "$0")/metered.py" "$HALLS" "$PID_site1" "$PID_site2" "$PID_site3"
