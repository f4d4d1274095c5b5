#!/bin/bash
# 16 of 64 nodes keep their settings when cut off. A limit is saved 22 s ahead. It has room for all that they can keep, and is called enforced. Then a change that raises no floor takes that room:
# `node set --max` widens their range, HOW=circuit imports them into the limit's circuit, and HOW=load adds a fixed load. Their agent then hangs.
# Right (A3: a later limit is enforced "once no lease that is out can break it (with holds, once it is met)"): the change is refused, or the limit is no longer called enforced, or it holds. A load is never refused, and here it has room, so it must be enforced.
# Wrong: the change is enforced at once, the limit is passed by 17kW for as long as they hang, and its revision still says enforced. CONTROL=1 makes the change before the limit is saved.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots --type "name=t nodes=n[01-16] when_cut_off=keep"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0"; hung=$!; all_answer
limit=(90kW) room=90000
case ${HOW:-max} in
max) wl node set 'n[01-16]' --max 1.5kW; change=(node set 'n[01-16]' --max 3.1kW) ;;
circuit) wl circuit add row 'n[17-64]' 200kW; echo 'row,"n[01-64]",200kW' >"$D/row.csv"; limit+=(--circuit row); change=(circuit import "$D/row.csv") ;;
load) limit=(120kW) room=85000; change=(load set cooling 35kW) ;;
esac
sleep 2; [[ ! ${CONTROL:-} ]] || wl "${change[@]}" || unfit "the change is refused"
start=$((SECONDS + 22)); saved=$(wl limit add dr "${limit[@]}" --from +22s --for 1h --json --no-wait) || unfit "the limit is not saved"
is_enforced() { curl -sS --cacert "$D/c/ca.pem" -H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") "https://$NET.$(leader):7400/v1/revisions/$(jq .revision <<<"$saved")" | jq -e .enforced >/dev/null; }
if [[ ! ${CONTROL:-} ]]; then
	within 5 is_enforced || unfit "the limit is not enforced"
	wl "${change[@]}" 2>"$D/said" || { [[ ${HOW:-} != load ]] && grep -F 'limit dr' "$D/said"; exit; }
fi
sleep 3; kill -STOP "$hung"; sleep $((start + 4 - SECONDS))
wl status; echo "4 s into the limit the settings are $(sum) W, where $room W are allowed"
settings_are "<= $room" || ! is_enforced
