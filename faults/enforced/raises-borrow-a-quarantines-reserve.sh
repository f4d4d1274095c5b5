#!/bin/bash
# 16 stuck devices are caught, and their job goes idle. A job of high priority then starts, and the nodes that must pay for it take 500 ms to write.
# Right (device.md: a quarantined device "counts at its highest setting under the cap"): with those at 3.1kW, the settings never pass the cap. CONTROL=1 starts no job.
# Wrong: the job is raised with the quarantine's reserve, before the others' cuts have landed.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n15,1.2kW\n300,1.2kW\n' >"$D/trace"
CAP=140kW roots --type 'name=slow nodes=n[17-40] device=bmc'; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; all_answer
wl device hold 'n[01-16]' 3.1kW
within 40 status_is 'any(.warnings[]; .code == "devices_on_trial") and all(.warnings[]; .code != "devices_departing")' || unfit "the devices are not quarantined"
{ within 10 settings_are '<= 140000' && within 15 settings_are '>= 138000'; } || unfit "the others do not take what the reserve leaves"
[ -n "${CONTROL:-}" ] || bg job wl job start urgent 'n[41-64]' --priority high
end=$((SECONDS + 4))
while ((SECONDS <= end)); do wl device show --json; done >"$D/looks"
[ -n "${CONTROL:-}" ] || wl job show urgent >/dev/null || unfit "the job did not start"
most=$(jq -s 'map(map(.setting_w) | add) | max' "$D/looks")
echo "the settings came to $most W"; ((most <= 140000))
