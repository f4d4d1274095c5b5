#!/bin/bash
# Eight agents serve 64 `bmc` nodes. While the cap comes down in small steps, each is restarted once, in under 1 s. Up to 8 rounds.
# 541ef50: leases run out, and those nodes fall to their floors.
# Right: an agent "that is back within a second keeps its lease" (docs/deploying.md). With CONTROL=1 the cap stands still.
. "$(dirname "$0")/../lib/lib.sh"
CAP=195kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
start() { bg "agent$1" "$WL" node --name "n[$(printf %02d-%02d $(($1 * 8 + 1)) $(($1 * 8 + 8)))]" --listen "$NET.2$1:7401"; }
for a in {0..7}; do start $a; done; sleep 6
bg watch python3 -c '
import struct, sys, time
while True:
    for node in range(64):
        now, b = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), open(f"{sys.argv[1]}/n{node + 1:02}.device", "rb").read()
        cap, floor, _, expires = struct.unpack_from("4q", b, 128 + b[8] % 2 * 128)
        if cap > floor and now > expires: print(node // 8, node + 1, flush=True)
    time.sleep(0.01)' "$D/dev"
for round in $(seq $([ -n "$CONTROL" ] && echo 4 || echo 8)); do
  bg steps bash -c "for _ in {1..25}; do [ -n '$CONTROL' ] || '$WL' cap lower 4kW --no-wait; sleep 0.1; done"; sleep 1.2
  for a in {0..7}; do stopped[a]=$(date +%s%3N); stop agent$a; sleep 0.1; done
  for a in {0..7}; do while (($(date +%s%3N) < stopped[a] + 860)); do sleep 0.005; done; start $a; done
  wait "$PID_steps"; sleep 3
  for a in {0..7}; do
    took=$(($(date +%s%3N -d "$(grep 'agent started' "$D/agent$a.log" | tail -1 | cut -c6-29)") - stopped[a]))
    fell=$(grep "^$a " "$D/watch.log" | sort -u | wc -l)
    ((fell == 0 || took > 1000)) || { echo "round $round: agent $a was back after $took ms, and $fell of its 8 nodes fell to their floors"; bad=1; }
  done
  [ -z "$bad" ] || exit 1
  wl cap set 195kW >/dev/null; sleep 2; : >"$D/watch.log"
done
