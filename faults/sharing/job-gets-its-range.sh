#!/bin/bash
# On inband devices, a low job is checked and started beside a high one, and is then given a minimum, and a maximum.
# Right: it gets what the check said within 3%, each end of its range is on the devices within 1 s, and the minimum outlasts the leader and the manager.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 2.5kW --device inband
wl job start urgent 'n[01-48]' --priority high; sleep 8
# has WATTS [LOOKS]: the high job is probed for 0.4 s of every 4, so what the low one gets is the mean of looks over one such cycle.
# One of the first four must be right by itself, so that the mean hides no delay.
has() { for _ in $(seq "${2:-1}"); do wl device show --json | jq '[.[48:][].setting_w] | add / 16'; [ -z "${2:-}" ] || sleep 0.18; done |
	awk -v watts="$1" 'function near(w) { return (w / watts - 1) ^ 2 <= 0.03 ^ 2 } { sum += $1; soon = soon || NR <= 4 && near($1) }
		END { printf "%.0f W a node, for %d W\n", sum / NR, watts; exit !(soon && near(sum / NR)) }'; }
said=$(wl job check 'n[49-64]' --want 2.5kW --priority low --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["now"]["gets_w"])')
wl job start bench 'n[49-64]' --priority low; sleep 5; has "$said" 20 || exit 1
try job set bench --min 2.4kW --no-wait; sleep 0.8; has 2400 || exit 1
old=$(leader); stop "root$old"; stop manager; bg manager "$WL" manager --id 2 --listen "$NET.11:0"; sleep 10; has 2400 || exit 1
try job set bench --min none --max 1.4kW --no-wait; sleep 0.8; has 1400
