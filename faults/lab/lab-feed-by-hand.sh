#!/bin/bash
# On a lab's cluster an admin lowers the feed, so the scenario's later raise of the cap is rightly refused.
# `feed set` is neither recorded nor marked as a change by hand, so the run fails `cap_change` ("not linearizable") with exit 1.
# Right: exit 0, or 2 for a run that cannot be judged, as lab.md says. CONTROL=1 leaves the feed alone.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/lablib.sh"
printf '%s\n' 'name: feed' 'duration: 12s' 'machine: {nodes: 64, cap: 150kW, enclave_size: 64, nodes_per_process: 32}' \
	'jobs: [{id: ocean, nodes: "n[0001-0064]", power: 3kW}]' 'events: [{at: 8s, do: set_cap, cap: 170kW}]' >"$D/s.yaml"
unset WATTLEASE_CLUSTER WATTLEASE_DEVICES; bg lab "$WL" lab run "$D/s.yaml" --out "$D/out"
for _ in $(seq 100); do grep -qs 'to look on' "$D/lab.log" && break; sleep .2; done
eval "$(sed -n 's/^to look on: //p' "$D/lab.log")"; sleep 2
[ -n "$CONTROL" ] || try feed set 150kW
verdict; ((code != 1))
