#!/bin/bash
# 16 devices are stuck at 3.1kW, idle and quarantined. Their nodes are given a maximum of 2kW. HOW=job gives it to their job.
# Right: a lower maximum is enforced only once every node obeys it (promises.md), and a quarantined device counts at its highest setting (quarantine.md). So the command waits, or is refused.
# Wrong: it says "enforced" within milliseconds, with no remark, although the roots know that these devices ignore their settings. They draw 3.1kW as soon as the job is busy again.
# CONTROL=1 has no stuck device.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n12,1.2kW\n3000,1.2kW\n' >"$D/trace"
CAP=150kW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
if [[ ! ${CONTROL:-} ]]; then
	within 10 wl device hold 'n[01-16]' 3.1kW 2>/dev/null || unfit "no devices"
	within 40 status_is 'any(.warnings[]; .code == "devices_on_trial") and all(.warnings[]; .code != "devices_departing")' || unfit "the devices are not quarantined"
fi
all_answer; wl job start j 'n[01-16]' >/dev/null || unfit "no job"
if [[ ${HOW:-} = job ]]; then wl job set j --max 2kW --wait 5s; else wl node set 'n[01-16]' --max 2kW --wait 5s; fi; code=$?
((code == 1 || code == 5)) && exit 0; ((code == 0)) || unfit "exit $code"
highest=$(wl device show 'n[01-16]' --json | jq 'map(.setting_w) | max'); echo "the highest setting is $highest W"
((highest <= 2000))
