#!/bin/bash
# 100,000 nodes are registered, of which 256 run and the others are off. There are 100 daily limits (the most), none in effect and none tight. No node has a hold.
# No fault. HOW=on (the default) switches 20 racks of 16 nodes on, four at a time, as Slurm's power saving does. HOW=readings has 8 loads with no TTL, each read once a second.
# HOW=floors raises the floor of one node, five times. Meanwhile the cap is lowered. It needs 4 idle cores; COUNT and LIMITS set other sizes.
# Right (promises.md, cap_change; roots.md: "changes wait at most 0.25 s"): each lowering is enforced within 5 s, no node falls, and the leader stays.
# Wrong: each such entry visits every node once or twice for each limit that is to come (state.keptAboveFloors), on each root's own loop. CONTROL=1 has no limits.
. "$(dirname "$0")/../lib/lib.sh"
count=${COUNT:-100000} limits=${LIMITS:-100}; [ -z "${CONTROL:-}" ] || limits=0
range() { printf 'n[%06d-%06d]' "$1" "$2"; }
NODES=$(range 1 "$count") CAP=$((count * 2500))W
roots --enclave-size 512
for n in 1 2; do bg "manager$n" "$WL" manager --id $n --listen "$NET.10:0"; done
agent "$(range 1 256)"
within 60 status_is '.answering == 256' || unfit "the nodes do not answer"
within 60 wl node off "$(range 257 "$count")" --timeout 60s >/dev/null || unfit "node off failed"
hour=$(((10#$(date -u +%H) + 6) % 24))
for ((n = 0; n < limits; n++)); do
	wl limit add "tariff$n" $((count * 2400 - n))W --daily "$(printf '%02d:%02d-%02d:59' $hour $((n % 50)) $hour)" --zone UTC >/dev/null || unfit "limit add failed"
done
above() { settings_are '> 256 * 2400'; }
within 20 above || unfit "the nodes have no leases"
before=$(wl history --who 'the cluster' --limit 1000 | grep -cE ' (election|fall) ')
case ${HOW:-on} in
on) for k in 0 1 2 3; do (for n in 0 1 2 3 4; do first=$((1000 + (k * 5 + n) * 16)); wl node on "$(range $first $((first + 15)))" --no-wait; done) & done ;;
floors) (for n in 1 2 3 4 5; do wl floor set n000001 $((1200 + n))W --no-wait; done) & ;;
readings) for k in {1..8}; do (for n in {1..15}; do wl load set "chiller$k" $((10000 + RANDOM % 500))W --no-wait & sleep 1; done; wait) & done ;;
esac >"$D/changes" 2>&1
watch() { until [ -e "$D/end" ]; do above || echo fell; sleep 0.2; done; }
bg watch watch
slowest=0 failed=0 end=$((SECONDS + 15)) cap=$((count * 2500))
while ((SECONDS < end)); do
	sleep 1; from=${EPOCHREALTIME/./}
	wl cap set $((cap -= 1000))W >/dev/null 2>>"$D/lowerings" || failed=$((failed + 1))
	took=$(((${EPOCHREALTIME/./} - from) / 1000)); ((took < slowest)) || slowest=$took
done
touch "$D/end"; sleep 4
wl history --who 'the cluster' --limit 1000 --timeout 60s | grep -E ' (election|fall) ' >"$D/events"
events=$(($(wc -l <"$D/events") - before)); head -n $events "$D/events"
echo "the slowest lowering took $slowest ms, and $failed failed; $(wc -l <"$D/watch.log") looks found nodes at their floors; $events elections and falls; $(grep -c ^saved "$D/changes") other changes were saved"
{ kill -KILL "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3"; } 2>/dev/null # they would first work off their logs
((slowest < 5000 && failed == 0 && events == 0)) && [ ! -s "$D/watch.log" ]
