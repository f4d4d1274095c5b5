#!/bin/bash
# Ana's job 779 runs on 32 nodes. 1,429 revisions later (some 500 jobs' notices) Bob's job 1291 starts on 2 other nodes. Tallies name a job by 32 bits, its start's
# revision plus the CRC of its id, and these two get the same. With 450 jobs running, about one start in 10 million meets another job so.
# Right: each is billed 2.5kW for each of its node-seconds, but for a small gap that a stall may leave and the bill names. 541ef50: Bob pays for Ana's nodes too, with no gap, and Ana for little. CONTROL=1 starts it one revision later.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; asked=$(leader)
post() { curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -d "$2" "https://$NET.$asked:7400/v1/jobs/$1" | tail -1 | tr -dc 0-9; }
first=$(post start '{"id":"779","nodes":"n[01-32]","account":"ana"}'); target=$((first + 1429 + ${CONTROL:-0})); sleep 2
now=$(post end '{"id":"other"}')
while ((now < target - 1)); do now=$(post "end#[1-$(((target - now) / 2))]" '{"id":"other"}'); done # other jobs' notices; curl repeats the call
# An entry about leases may take that revision. Nothing has been judged then, so a new cluster is set up.
got=$(post start '{"id":"1291","nodes":"n[63-64]","account":"bob"}'); ((got >= target && got < target + 100)) || exit 2
((got == target)) || { echo "missed the revision"; halt; ((MISSES < 4)) || exit 2; MISSES=$((MISSES + 1)) "$0"; exit; }
sleep 10; post end '{"id":"1291"}' >/dev/null; post end '{"id":"779"}' >/dev/null; sleep 7
try job show 1291; try usage --csv
wl usage --csv | awk -F, 'NR > 1 { rate = $4 / ($3 - $7); if (rate < 2450 || rate > 2550 || $7 > $3 / 10) bad = 1 } END { exit bad || NR != 3 }'
