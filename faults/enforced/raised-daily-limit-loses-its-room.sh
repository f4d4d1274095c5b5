#!/bin/bash
# As in daily-limit-loses-its-room-on-the-second-day, a daily limit of 120kW is called enforced, a load rises, and nodes with holds are cut to what the limit will leave.
# During its first period an operator raises the limit by 1kW, which is called enforced too. The roots' own clocks then skip the rest of the day, and the agent hangs 20 s before the second period.
# Right (limits.md: the enclaves with holds are cut to what the limit will leave "for as long as it is saved"): the second period holds, or the change is not called enforced. CONTROL=1 leaves the raise out.
# Wrong: any raise ends the promise, and one that applies now waits for nothing. The nodes rise again, no warning is left, and the limit is passed while all its revisions say enforced.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
start=$((($(date +%s) / 60 + 2) * 60)); ahead=$((start - 25 - $(date +%s))) later=$((ahead + 86400 - 125))
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$ahead,$later" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
until_roots_say() { while (($(date +%s) + $1 < $2)); do sleep 0.2; done; }
roots --type "name=t nodes=n[01-16] when_cut_off=keep"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --demand 3kW; hung=$!; agent 'n[17-64]'; all_answer
wl limit add peak 120kW --zone UTC --daily "$(date -ud "@$start" +%H:%M)-$(date -ud "@$((start + 60))" +%H:%M)" --wait 3s || unfit "the limit is not enforced"
wl load set cooling 35kW || unfit "the load is not enforced"
wl status | grep later_limit_binds || unfit "the limit does not bind"
until_roots_say "$ahead" $((start + 10))
[[ ${CONTROL:-} ]] || wl limit set peak 121kW --wait 10s || { echo "the raise is not called enforced"; exit 0; }
until_roots_say "$ahead" $((start + 75))
for n in 1 2 3; do v=PID_root$n; kill -USR1 "${!v}"; done
until_roots_say "$later" $((start + 86400 - 20)); echo "20 s before the second period the settings are $(sum) W"; wl status | grep -E '^(limit|warning|pending)'
kill -STOP "$hung"; until_roots_say "$later" $((start + 86400 + 4))
wl status | tee "$D/status"; grep -q 'peak.*in effect' "$D/status" || unfit "the limit is not in effect"
echo "4 s into the second period the settings are $(sum) W, where 86000 W are allowed"
settings_are '<= 86000'
