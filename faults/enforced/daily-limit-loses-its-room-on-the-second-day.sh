#!/bin/bash
# 16 of 64 nodes keep their settings when cut off. A daily limit has room for all that they can keep, and is called enforced. A load then rises, and those nodes are cut, so the first period holds.
# The roots' own clocks then skip the rest of the day, and the agent hangs 20 s before the second period. HOW=hold has no load, and gives all nodes a hold during the first period.
# Right (A3; limits.md: such a hold is refused, and after such a load "the enclaves with holds are then cut at once to what the limit will leave"): the second period holds too, or the limit is no longer called enforced.
# Wrong: the promise ends silently with the first period. The nodes rise again, no warning is left, and the limit is passed while its revision says enforced. CONTROL=1 makes the same change just after the first period.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
start=$((($(date +%s) / 60 + 2) * 60)); ahead=$((start - 25 - $(date +%s))) later=$((ahead + 86400 - 125))
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$ahead,$later" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
until_roots_say() { while (($(date +%s) + $1 < $2)); do sleep 0.2; done; }
roots --type "name=t nodes=n[01-16] when_cut_off=keep"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --demand 3kW; hung=("$!"); agent 'n[17-64]'; rest=$!; all_answer
change=(load set cooling 35kW) room=85000; [[ ${HOW:-} != hold ]] || { change=(node set 'n[17-64]' --when-cut-off keep) room=120000; hung+=("$rest"); }
saved=$(wl limit add peak 120kW --zone UTC --daily "$(date -ud "@$start" +%H:%M)-$(date -ud "@$((start + 60))" +%H:%M)" --json --no-wait) || unfit "the limit is not saved"
is_enforced() { curl -sS --cacert "$D/c/ca.pem" -H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") "https://$NET.$(leader):7400/v1/revisions/$(jq .revision <<<"$saved")" | jq -e .enforced >/dev/null; }
within 3 is_enforced || unfit "the limit is not enforced"; wl limit list
if [[ ${CONTROL:-} ]]; then at=68; elif [[ ${HOW:-} = hold ]]; then at=10; else at=-60; fi
until_roots_say "$ahead" $((start + at)); wl "${change[@]}" 2>"$D/said" || { grep -F 'limit peak' "$D/said"; exit; }
wl status | grep -E '^(limit|warning)'; until_roots_say "$ahead" $((start + 75))
for n in 1 2 3; do v=PID_root$n; kill -USR1 "${!v}"; done
until_roots_say "$later" $((start + 86400 - 20)); echo "20 s before the second period the settings are $(sum) W"; wl status | grep -E '^(limit|warning)'
kill -STOP "${hung[@]}"; until_roots_say "$later" $((start + 86400 + 4))
wl status | tee "$D/status"; grep -q 'peak.*in effect' "$D/status" || unfit "the limit is not in effect"
echo "4 s into the second period the settings are $(sum) W, where $room W are allowed"
settings_are "<= $room" || ! is_enforced
