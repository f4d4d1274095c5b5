#!/bin/bash
# A high-priority job wants 3kW a node and dips for 20 ms in every 100. A low one wants 3.1kW. The cap has room for all that the first wants.
# Right: the first keeps at least 2.8kW a node (architecture.md, "Sharing"). 541ef50: it is ratcheted down to its dips, and `why` says that nothing throttles it.
. "$(dirname "$0")/../lib/lib.sh"
CAP=153kW; roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
if [ -n "$CONTROL" ]; then printf '0,3kW\n1,3kW\n'; else printf '%s,3kW\n' 0 0.02 0.04 0.06; echo 0.08,1.5kW; fi >"$D/trace"
bg agent1 "$WL" node --name 'n[01-32]' --listen "$NET.20:0" --trace "$D/trace"; bg agent2 "$WL" node --name 'n[33-64]' --listen "$NET.21:0" --demand 3.1kW
sleep 3; wl job start train 'n[01-32]' --priority high >/dev/null; wl job start filler 'n[33-64]' --priority low >/dev/null; sleep 60
for _ in $(seq 40); do wl device show 'n[01-32]' --json; echo; sleep 0.25; done | tr -d ' \n' | grep -o '"setting_w":[0-9]*' >"$D/settings"
mean=$(awk -F: '{ s += $2 } END { printf "%d", s / NR }' "$D/settings"); echo "its mean setting is $mean W"; try why train
((mean >= 2800))
