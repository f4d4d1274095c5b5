#!/bin/bash
# On inband devices, a low job is checked and started beside a high one, and is then given a minimum, and a maximum.
# Right: it gets what the check said within 3%, each end of its range is on the devices within 1 s, and the minimum outlasts the leader and the manager.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 2.5kW --device inband
wl job start urgent 'n[01-48]' --priority high; sleep 8
has() { wl device show --json | python3 -c 'import json, sys
mean = sum(d["setting_w"] for d in json.load(sys.stdin)[48:]) / 16
print(f"{mean:.0f} W a node, for {sys.argv[1]} W"); sys.exit(abs(mean / int(sys.argv[1]) - 1) > 0.03)' "$1"; }
said=$(wl job check 'n[49-64]' --want 2.5kW --priority low --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["now"]["gets_w"])')
wl job start bench 'n[49-64]' --priority low; sleep 5; has "$said" || exit 1
try job set bench --min 2.4kW --no-wait; sleep 0.8; has 2400 || exit 1
old=$(leader); stop "root$old"; stop manager; bg manager "$WL" manager --id 2 --listen "$NET.11:0"; sleep 10; has 2400 || exit 1
try job set bench --min none --max 1.4kW --no-wait; sleep 0.8; has 1400
