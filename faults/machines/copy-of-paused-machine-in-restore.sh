#!/bin/bash
# The roots are lost and restored. Meanwhile the agents of eight machines are paused, and whole copies of them start at another IP address.
# Right (B1): both floors of each pair are reserved, and the copies get the leases. Wrong: the restored roots take the copies for the originals
# at a new address, and the settings pass an "enforced" cap for as long as the originals are silent.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
wl backup "$D/b" >/dev/null || exit 2
for n in 1 2 3; do stop "root$n"; mv "$D/data-$n" "$D/lost-$n"; done
kill -STOP "$PID_originals"
WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" --cap 140kW; done
confirm; sleep 35
copies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')
s=$(($(sum) + copies)); wl status | grep -E '^(cap|floors|warning)' | cut -c 1-160
echo "settings of $s W under a cap of 140000 W; the copies have $copies W"; ((s <= 140000 && copies > 8 * 1200))
