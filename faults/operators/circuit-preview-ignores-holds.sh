#!/bin/bash
# Half of a new circuit's nodes are silent and keep their settings, so the other half must make all the room. The preview said that the circuit would not bind and no job would lose.
# Right: it lists the job's loss, to within 1kW.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; roots --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-48]' a; agent 'n[49-64]' b; sleep 4
wl job start j 'n[33-48]' || exit 2; sleep 1; kill -STOP "$PID_agentb"; sleep 5
said=$(wl circuit add rack 'n[33-64]' 64kW --dry-run | tee /dev/stderr | awk '$1 == "j" { print $5 * 1000 }')
wl circuit add rack 'n[33-64]' 64kW || exit 2; sleep 3
drawn=$(wl job list --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["jobs"][0]["draw_w"])')
echo "the preview said ${said:=40000} W, and the job draws $drawn W"
((said - drawn < 1000 && drawn - said < 1000))
