#!/bin/bash
# Agents on `bmc` devices restart within 0.9 s, ten times. Their manager is of the last release ($FORMAT6), or with HOW=network
# (needs nft and a network namespace) it is of this version and knows the roots by other addresses. Wrong: each agent puts the first call off until its next announcement, 500 ms later.
# Right (C16; deploying.md: "One that is back within a second keeps its lease"): no node falls to its floor. CONTROL=1: a manager of this version with the agents' file.
. "$(dirname "$0")/../lib/lib.sh"
nodes() { bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
CAP=190kW; roots --device bmc; manager=$WL; copy m
if [ -n "$CONTROL" ]; then :
elif [ "$HOW" = network ]; then
	listed "$D/m" "$NET".3{1,2,3}; nft 'add table ip t; add chain ip t c { type nat hook output priority -100; }' || exit 2
	for n in 1 2 3; do nft add rule ip t c ip daddr "$NET.3$n" dnat to "$NET.$n" || exit 2; done
else manager=$FORMAT6; fi
bg manager "$manager" manager --cluster "$D/m" --id 1 --listen "$NET.10:0"; nodes; sleep 10; (($(sum) > 170000)) || exit 2
bg watch python3 -c '
import json, subprocess, sys, time
while True:
    print(sum(d["setting_w"] <= 1200 for d in json.loads(subprocess.check_output([sys.argv[1], "device", "show", "--json"]))), flush=True); time.sleep(.05)' "$WL"
for i in {0..9}; do stop agent; sleep 0.9; nodes; sleep "4.$i"; done
most=$(sort -n "$D/watch.log" | tail -1); echo "up to $most of 64 nodes were at their floors"; ((most == 0))
