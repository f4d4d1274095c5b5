#!/bin/bash
# Eight machines are copied whole, as in copy-of-silent-machine. The originals are paused for 1 s as the copies start, so the copies become the nodes.
# The originals' agents are of the last release ($FORMAT6).
# Right (B1, C24): one of each pair has the lease. Wrong: the manager renews both under one account, for good. CONTROL=1 leaves the pause out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
bg originals "$FORMAT6" node --name 'n[01-08]' --listen "$NET.22:7402" --demand 2.5kW; pid=$!; sleep 3; cp -a "$D/dev" "$D/copies"
[ -n "$CONTROL" ] || kill -STOP "$pid"
WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7402" --demand 2.5kW; sleep 1; kill -CONT "$pid"; sleep 20
eight() { wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
originals=$(eight) copies=$(WATTLEASE_DEVICES=$D/copies eight); s=$(($(sum) + copies))
wl status | grep -E '^(cap|floors|warning)'; echo "settings of $s W under a cap of 120000 W; originals $originals W, copies $copies W, where 9600 W is their floors"
((s > 100000)) || exit 2; ((originals == 9600 || copies == 9600)) && ((s <= 120000))
