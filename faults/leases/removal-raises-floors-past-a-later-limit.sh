#!/bin/bash
# 16 of 64 nodes have floors of 2kW, and hang. A limit of 96kW is saved 30 s ahead. All floors are then set to 1.5kW, which just fits it, so the raises wait for the 16 to come down. Those are then removed.
# Right: the draw fits a limit that was saved 10 s ahead (promises.md). The removed machines still have their floors of 2kW, so the others' raises go on waiting.
# Wrong: the removal lets the raises through, since only the present ceiling is then asked for room. All through the limit the floors alone are 104kW.
# CONTROL=1 removes no node.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'; agent 'n[01-16]' rack; rack=$!; all_answer
wl floor set 'n[01-16]' 2kW >/dev/null || unfit "the floors are not enforced"
kill -STOP "$rack"; within 10 status_is '.answering == 48' || unfit "the nodes are not silent"
start=$((SECONDS + 30)); wl limit add dr 96kW --from +30s --for 1h || unfit "the limit is not saved"
wl floor set "$NODES" 1.5kW --wait 3s; code=$?
((code == 1)) && exit 0; ((code == 5)) || unfit "the floors do not wait"
[[ ${CONTROL:-} ]] || try node remove 'n[01-16]' --wait 10s
sleep $((start + 2 - SECONDS))
throughout 8 settings_are '<= 96000' && exit 0
wl status; echo "the settings are $(sum) W"; exit 1
