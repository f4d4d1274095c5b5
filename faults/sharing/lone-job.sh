#!/bin/bash
# One job of 8 nodes runs on an idle machine of 1,024 slow nodes. The cap has just the headroom that it wants.
# Right: within 15 s it has most of that headroom, at least 2.2kW a node. 541ef50: about 1.2kW for good, since idle nodes' margins take it all.
NODES='n[0001-1024]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=1244160W; [ -z "$CONTROL" ] || CAP=2MW
roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent1 "$WL" node --name 'n[0001-1016]' --listen "$NET.20:0" --demand 1.2kW; bg agent2 "$WL" node --name 'n[1017-1024]' --listen "$NET.21:0" --demand 3.1kW
sleep 10; wl job start only 'n[1017-1024]' >/dev/null; sleep 15
for _ in $(seq 40); do wl device show 'n[1017-1024]' --json; echo; sleep 0.5; done | tr -d ' \n' | grep -o '"setting_w":[0-9]*' >"$D/settings"
mean=$(awk -F: '{ s += $2 } END { printf "%d", s / NR }' "$D/settings"); echo "its mean setting is $mean W"; wl status | grep -E '^(cap|draw)'; try why only
((mean >= 2200))
