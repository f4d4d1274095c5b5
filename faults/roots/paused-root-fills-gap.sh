#!/bin/bash
# 64 nodes draw 3 kW until job 1 starts, and 1.3 kW in its 7 s. Their agent stalls for 2 s of those, so the right record has about 416 kJ and a gap of 2 s.
# One follower is paused from just after the start until 22 s after the end. On waking it reads the tallies from its socket, takes them for those of nodes that
# heard of the job late, and bills the job for what the nodes drew BEFORE it, with no gap. That record has more "measured" time, so it replaces the right one on all roots.
# Right: the bill stays as it was, and is no more than the 7 s at 1.3 kW. CONTROL=1 pauses no root.
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3000\n16,1300\n1000,1300\n' >"$D/trace"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 16.3
follower=PID_root$(($(leader) % 3 + 1))
bill() { wl job show 1 --json | python3 -c 'import json, sys; j = json.load(sys.stdin); print(round(j["energy_j"]), j["gap_s"], j["mean_draw_w"] // 64)'; }
began=$(date +%s%3N); wl job start 1 "$NODES" --account a >/dev/null || exit 2; sleep 0.3
[ -n "${CONTROL:-}" ] || kill -STOP "${!follower}"
sleep 2; kill -STOP "$PID_agent"; sleep 2; kill -CONT "$PID_agent"; sleep 2.7
wl job end 1 >/dev/null || exit 2; most=$((($(date +%s%3N) - began) * 64 * 13 / 10)); sleep 22
echo "joules, gap, mean watts of a node; the nodes drew at most $most J"; echo "before: $(bill)"
kill -CONT "${!follower}"; sleep 10
after=$(bill); echo "after:  $after"; wl usage --csv
[ "${after%% *}" -le $((most * 102 / 100)) ]
