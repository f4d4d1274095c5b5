#!/bin/bash
# A colleague has raised the floors of idle nodes, so a job is throttled while the machine draws 77% of its cap.
# Right: `why` names those nodes' floors as the cause. 541ef50 blames the cap, and advises raising it.
. "$(dirname "$0")/../lib/lib.sh"
CAP=130kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'
bg idle "$WL" node --name 'n[33-64]' --listen "$NET.21:0" --demand 1.2kW; sleep 3
wl job start 7 'n[01-32]' >/dev/null; wl floor set 'n[33-64]' 2.15kW >/dev/null; sleep 3
try why 7; wl why 7 | grep -qF 'n[33-64]'
