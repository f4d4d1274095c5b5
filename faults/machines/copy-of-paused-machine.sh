#!/bin/bash
# The agents of eight machines are paused, with the machines still powered. Whole copies of them start at another IP address.
# Right (B1): both floors of each pair are reserved, and the copies get the leases. Wrong: the copies pass for the originals at a new address,
# and the settings are 149.6 kW under an "enforced" 140 kW for as long as the originals are silent. CONTROL=1 pauses them once the copies are known.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
[ -n "$CONTROL" ] || kill -STOP "$PID_originals"
WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.${COPIES:-21:7401}" --demand 2.5kW
sleep 3; kill -STOP "$PID_originals"; sleep 14
copies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')
s=$(($(sum) + copies)); wl status | grep -E '^(cap|floors|warning)' | cut -c 1-160
echo "settings of $s W under a cap of 140000 W; the copies have $copies W"; ((s <= 140000 && copies > 8 * 1200))
