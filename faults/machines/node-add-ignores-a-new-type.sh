#!/usr/bin/env bash
# A running cluster gets 8 nodes of a new kind, whose floors are 2.5 kW. The operator adds their type to the cluster file of every root, says `node add`, and powers them up once that is enforced.
# Right: "an added node takes its type from the roots' cluster file" (operating.md). Their floors do not fit the cap of 30 kW, so `node add` is refused, and the settings stay under the cap.
# Wrong: the roots go by the file as it was when they started, and nothing says so. The nodes are registered at 1.2 kW, that is called enforced, and the settings are 39.2 kW for good.
# CONTROL=1 restarts the roots after the edit, which no page asks for.
NODES='n[01-16]'; source "$(dirname "$0")/../lib/lib.sh"
CAP=30kW up
sed -i '/^types:/d' "$D/c/cluster.yaml"
cat >>"$D/c/cluster.yaml" <<'END'
types:
  - {name: big, nodes: "g[1-8]", min: 2.5kW, max: 6kW}
END
if [[ ${CONTROL:-} ]]; then for n in 1 2 3; do stop "root$n"; root $n; within 20 all_roots_work || unfit "root $n is not back"; done; fi
sleep 3; wl node add 'g[1-8]'; added=$?
((added <= 1)) || unfit "node add ended with $added"
if ((added == 0)); then
	wl node list g1; wl node-key 'g[1-8]' >/dev/null || unfit "no keys"
	bg new "$WL" node --name 'g[1-8]' --listen "$NET.21:0" --demand 5kW; all_answer; sleep 8
fi
wl status | head -n 1; echo "the settings are $(sum) W under a cap of 30000 W"
settings_are '<= 30000'
