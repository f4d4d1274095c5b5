#!/bin/bash
# One follower of three is paused for 20 s just as a short job ends. The other two have the right record. The follower reads the
# job's tallies late, takes them for the time at which it woke, and adds all the time before. Its record is the larger, so it
# replaces the right one on every root: a job of 0.3 s is billed for many seconds, with no gap.
# Right: the bill stays as it was. CONTROL=1 pauses no root.
source "$(dirname "$0")/../lib/lib.sh"
up; sleep 12
follower=PID_root$(($(leader) % 3 + 1))
energy() { wl job show "$1" --json | python3 -c 'import json, sys; j = json.load(sys.stdin); print(j["energy_j"], "J over", j["measured_s"], "s, gap", j["gap_s"])'; }
wl job start 4711 'n[01-64]' --no-wait >/dev/null; sleep 0.25; wl job end 4711 --no-wait >/dev/null; sleep 0.02
[ -n "$CONTROL" ] || kill -STOP "${!follower}"
sleep 10; before=$(energy 4711); sleep 10
kill -CONT "${!follower}"; sleep 10
after=$(energy 4711)
echo "before the follower woke: $before"; echo "after: $after"
[ "${after%% *}" -le $((${before%% *} * 11 / 10)) ]
