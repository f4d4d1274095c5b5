#!/bin/bash
# Needs root and nft. Eight machines are cut from all roots, but not from their manager. They are copied whole, as in copied-machine, and the copies start.
# Right (B1, C24): both floors of each pair are reserved, `status` names them, and only one has a lease. Wrong: 129.5 kW for good under a cap of 120 that is "enforced".
# HOW=paused also stops the originals for 4 s as the copies start. HOW=old gives all 16 agents of the last release ($FORMAT6). CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
program=$WL; [ "$HOW" != old ] || program=$FORMAT6
CAP=120kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
bg originals "$program" node --name 'n[01-08]' --listen "$NET.22:0" --demand 2.5kW; pid=$!; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
[ -n "$CONTROL" ] || nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.22 ip daddr $NET.1-$NET.3 drop; ip saddr $NET.1-$NET.3 ip daddr $NET.22 drop; }; }" || exit 2
[ "$HOW" != paused ] || { kill -STOP "$pid"; (sleep 4; kill -CONT "$pid") & }
WATTLEASE_DEVICES=$D/copies bg copies "$program" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW
eight() { wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
right() {
	originals=$(eight) copies=$(WATTLEASE_DEVICES=$D/copies eight); s=$(($(sum) + copies))
	wl status | tee "$D/status" | grep -E '^(cap|floors|warning)'; echo "settings of $s W under a cap of 120000 W; originals $originals W, copies $copies W, where 9600 W is their floors"
	((s > 110000 && s <= 120000 && (originals == 9600) != (copies == 9600))) && grep -q node_twins "$D/status" && grep -q '^floors *86.4kW' "$D/status"
}
sleep 15; right || exit 1
echo "the cut ends"; nft flush ruleset; sleep 10; right
