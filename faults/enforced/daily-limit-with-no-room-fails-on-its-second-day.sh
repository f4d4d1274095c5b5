#!/bin/bash
# All 64 nodes keep their settings when cut off. A daily limit of 120kW has no room for that, so it is called enforced only once its first period is met.
# The roots' own clocks then skip the rest of the day, and the agent hangs 20 s before the second period.
# Right: the second period holds too, or the limit is not called enforced. CONTROL=1 leaves the hang out.
# Wrong: the word stands for the first period alone. The nodes rise again, and the limit is passed while its revision says enforced.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
start=$((($(date +%s) / 60 + 2) * 60)); ahead=$((start - 25 - $(date +%s))) later=$((ahead + 86400 - 125))
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$ahead,$later" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
until_roots_say() { while (($(date +%s) + $1 < $2)); do sleep 0.2; done; }
roots --type "name=t nodes=n[01-64] when_cut_off=keep"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg hung "$WL" node --name 'n[01-64]' --listen "$NET.21:0" --demand 3kW; hung=$!; all_answer
saved=$(wl limit add peak 120kW --zone UTC --daily "$(date -ud "@$start" +%H:%M)-$(date -ud "@$((start + 60))" +%H:%M)" --json --no-wait) || unfit "the limit is not saved"
is_enforced() { curl -sS --cacert "$D/c/ca.pem" -H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") "https://$NET.$(leader):7400/v1/revisions/$(jq .revision <<<"$saved")" | jq -e .enforced >/dev/null; }
until_roots_say "$ahead" $((start + 75))
for n in 1 2 3; do v=PID_root$n; kill -USR1 "${!v}"; done
until_roots_say "$later" $((start + 86400 - 20)); [[ ${CONTROL:-} ]] || kill -STOP "$hung"
until_roots_say "$later" $((start + 86400 + 4))
wl status | tee "$D/status"; grep -q 'peak.*in effect' "$D/status" || unfit "the limit is not in effect"
echo "4 s into the second period the settings are $(sum) W, where 120000 W are allowed"
settings_are '<= 120000' || ! is_enforced
