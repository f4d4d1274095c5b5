#!/bin/bash
# A daily limit has been in effect before, and next starts in under a minute. It is lowered to 90kW, which is called enforced at once, since no node has a hold.
# Then 16 of the 64 nodes are told to keep their settings when cut off, and their agent hangs.
# Right (A3; limits.md: "a new hold ... that would take that room is refused"): the hold is refused, or the limit holds. CONTROL=1 has a daily limit whose first day is today.
# Wrong: after its first start a limit counts as promised only if some node has a hold already. So the hold is taken, and the enforced limit is passed by 17kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0"; hung=$!; all_answer
start=$((($(date +%s) + 85) / 60 * 60)); since=(--from "$(date -u -d '2 days ago' '+%F %R')"); [[ ! ${CONTROL:-} ]] || since=()
wl limit add peak 150kW --zone UTC --daily "$(date -u -d @$start +%R)-$(date -u -d @$((start + 3600)) +%R)" "${since[@]}" || unfit "the limit is not saved"
wl limit set peak 90kW --wait 5s || unfit "the limit is not enforced"
wl node set 'n[01-16]' --when-cut-off keep 2>"$D/said" || { grep -F 'limit peak' "$D/said"; exit; }
sleep 3; kill -STOP "$hung"; sleep $((start + 4 - $(date +%s)))
wl status; echo "4 s into the limit the settings are $(sum) W, where 90000 W are allowed"
settings_are '<= 90000'
