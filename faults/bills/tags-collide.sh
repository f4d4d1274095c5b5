#!/bin/bash
# Ana's job 779 runs on 32 nodes. 1,429 revisions later (some 500 jobs' notices) Bob's job 1291 starts on 2 other nodes. Tallies name a job by 32 bits, its start's
# revision plus the CRC of its id, and these two get the same. With 450 jobs running, about one start in 10 million meets another job so.
# Right: each is billed 2.5kW for each of its node-seconds, but for a small gap that a stall leaves in Eve's bill too, whose tag is her own.
# 541ef50: Bob pays for Ana's nodes too, with no gap, and Ana for little. CONTROL=1 starts it one revision later.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; asked=$(leader)
post() { curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -d "$2" "https://$NET.$asked:7400/v1/jobs/$1" | tail -1 | tr -dc 0-9; }
post start '{"id":"witness","nodes":"n40","account":"eve"}' >/dev/null
first=$(post start '{"id":"779","nodes":"n[01-32]","account":"ana"}'); target=$((first + 1429 + ${CONTROL:-0})); sleep 2
now=$(post end '{"id":"other"}')
while ((now < target - 1)); do now=$(post "end#[1-$(((target - now) / 2))]" '{"id":"other"}'); done # other jobs' notices; curl repeats the call
# An entry about leases may take that revision. Nothing has been judged then, so a new cluster is set up.
got=$(post start '{"id":"1291","nodes":"n[63-64]","account":"bob"}'); ((got >= target && got < target + 100)) || exit 2
((got == target)) || { echo "missed the revision"; halt; ((MISSES < 4)) || exit 2; MISSES=$((MISSES + 1)) "$0"; exit; }
sleep 10; post end '{"id":"1291"}' >/dev/null; post end '{"id":"779"}' >/dev/null; post end '{"id":"witness"}' >/dev/null; sleep 7
try job show 1291; try usage --csv
wl usage --json | jq -e '.rows | INDEX(.name) | .eve.gap_node_s as $stall | length == 3 and all([.ana, 32], [.bob, 2], [.eve, 1];
	. as [$bill, $nodes] | $bill | .gap_node_s <= .node_s / 10 and (.energy_j / (.node_s - ([.gap_node_s, $nodes * $stall] | min)) / 2500 - 1 | fabs) <= 0.02)'
