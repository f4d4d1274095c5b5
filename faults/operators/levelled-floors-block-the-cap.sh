#!/usr/bin/env bash
# Floors of 102.4kW under a cap of 104kW are levelled, to the same sum, while the nodes whose floors fall are silent. The raises wait for them.
# Right: only a change that leaves too little for the floors is refused, so a higher cap of 110kW is saved, and so is a limit of 108kW.
# Wrong: both are refused, as they do "not fit the floors", with the advice to switch nodes off. CONTROL=1: no node is silent.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]' low; agent 'n[33-64]'; sleep 3
wl floor set 'n[33-64]' 2kW && wl cap set 104kW || exit 2
[[ -n ${CONTROL:-} ]] || stop agent
sleep 4; try floor set "$NODES" 1.6kW --no-wait; sleep 3
wl cap set 110kW --no-wait && wl limit add dr 108kW --no-wait
