#!/bin/bash
# 16 of 64 nodes keep their settings when cut off. A limit is saved 28 s ahead, has room for them, and is called enforced. A load takes that room for a moment.
# Meanwhile `node set --max` widens their range. The load is removed long before the limit starts, and their agent then hangs.
# Right (A3; limits.md: a wider range "that would take that room is refused"): the change is refused, or the limit holds. CONTROL=1 leaves the load out.
# Wrong: while the load's change waits for the limit, that counts as never promised. So the wider range is taken, and with no load left the enforced limit is passed by 17kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots --type "name=t nodes=n[01-16] when_cut_off=keep"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0"; hung=$!; all_answer
wl node set 'n[01-16]' --max 1.5kW || unfit "the range is not narrowed"; sleep 2
start=$((SECONDS + 28)); wl limit add dr 90kW --from +28s --for 1h --wait 5s || unfit "the limit is not enforced"
[[ ${CONTROL:-} ]] || wl load set cooling 10kW --no-wait || unfit "the load is not saved"
wl node set 'n[01-16]' --max 3.1kW 2>"$D/said" || { grep -F 'limit dr' "$D/said"; exit; }
[[ ${CONTROL:-} ]] || wl load remove cooling || unfit "the load is not removed"
sleep 3; kill -STOP "$hung"; sleep $((start + 4 - SECONDS))
wl status; echo "4 s into the limit the settings are $(sum) W, where 90000 W are allowed"
settings_are '<= 90000'
