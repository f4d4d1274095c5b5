#!/bin/bash
# 16 of 64 devices are stuck at 3.1kW, idle and quarantined. A limit of 120kW is saved 25 s ahead. It has room for them (107.2kW), and is called enforced. Then the other nodes' floors are raised to 2kW.
# Right: higher floors cannot have a quarantined device's watts "under every limit" (quarantine.md), and the draw fits a limit that was saved 10 s ahead (promises.md). So the floors are refused, or wait.
# Wrong: they are enforced at once, since only the present ceiling is asked for room. All through the limit the settings are 145.6kW, and its revision still says enforced.
# CONTROL=1 leaves the floors alone. HOW=keep has 16 hung nodes with `when_cut_off: keep` in place of the stuck ones. CIRCUIT=1 puts the limit on a circuit. ADD=1 adds and powers 32 nodes in place of the floors.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n12,1.2kW\n3000,1.2kW\n' >"$D/trace"
CAP=150kW roots --type "name=t nodes=n[01-16] when_cut_off=$([[ ${HOW:-} = keep ]] && echo keep || echo floor)"
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
if [[ ${HOW:-} = keep ]]; then
	bg hung "$WL" node --name 'n[01-16]' --listen "$NET.21:0"; hung=$!; all_answer
	within 20 settings_are '> 145000' || unfit "the nodes get no watts"
	kill -STOP "$hung"; within 10 status_is '.answering == 48' || unfit "the nodes are not silent"
else
	bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
	within 10 wl device hold 'n[01-16]' 3.1kW 2>/dev/null || unfit "no devices"; all_answer
	within 40 status_is 'any(.warnings[]; .code == "devices_on_trial") and all(.warnings[]; .code != "devices_departing")' || unfit "the devices are not quarantined"
fi
on=(); [[ ! ${CIRCUIT:-} ]] || { wl circuit add row "$NODES" 150kW >/dev/null || unfit "no circuit"; on=(--circuit row); }
start=$((SECONDS + 25)); saved=$(wl limit add dr 120kW --from +25s --for 1h "${on[@]}" --json --wait 5s) || unfit "the limit is not enforced"
if [[ ${CONTROL:-} ]]; then :
elif [[ ${ADD:-} ]]; then try node add 'n[65-96]' --wait 5s | tee "$D/add"; grep -q 'exit 0' "$D/add" && wl node-key 'n[65-96]' >/dev/null && agent 'n[65-96]' new
else try floor set 'n[17-64]' 2kW --wait 5s; fi
sleep $((start + 2 - SECONDS))
throughout 8 settings_are '<= 120000' && exit 0
sleep 10; wl status; echo "12 s into the limit the settings are $(sum) W. Its revision says:"
curl -sS --cacert "$D/c/ca.pem" -H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") "https://$NET.1:7400/v1/revisions/$(jq .revision <<<"$saved")"
exit 1
