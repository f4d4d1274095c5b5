#!/bin/bash
# As clone-shares-silent-originals-floor, but the eight machines ran 0.6.0 before they were upgraded. They are paused, and their clones start behind the same IP address.
# Right (B1): both floors of each pair are reserved. Wrong: the settings are 149.6kW under an "enforced" 140kW. CONTROL=1 runs the new version from the start.
. "$(dirname "$0")/../lib/lib.sh"
first=$FORMAT6; [ -z "$CONTROL" ] || first=$WL
run() { bg "$1" "$2" node --name 'n[01-08]' --listen "$NET.22:0" --demand 2.5kW; sleep 3; }
CAP=140kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
run originals "$first"; for _ in 1 2; do stop originals; run originals "$WL"; done
cp -a "$D/dev" "$D/copies"; ln -f "$D"/dev/*.port "$D/copies/"; sleep 3
kill -STOP "$PID_originals"; WATTLEASE_DEVICES=$D/copies run copies "$WL"; sleep 16
copies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | jq 'map(.setting_w) | add')
s=$(($(sum) + copies)); wl status | grep -E '^(cap|floors|warning)' | cut -c 1-160
echo "settings of $s W under a cap of 140000 W; the clones have $copies W"; ((s <= 140000))
