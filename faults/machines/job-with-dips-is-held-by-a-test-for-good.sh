#!/bin/bash
# Eight sound nodes of 1.2kW to 3.1kW on `inband` are under a cap with room for all. Their job wants 3kW, and dips to 1.1kW for 0.2 s in every 0.5 s, as a training job does.
# `node test --no-wait` is run on them.
# Right (quarantine.md: "the next job decides it. So you can run `node test --no-wait` between jobs"): within 90 s the test holds no node down any more.
# Wrong: it is never decided, and the whole job runs at 1.437kW a node, for as long as it lasts. CONTROL=1: the job has no dips. DEVICE names another device.
# shellcheck source=/dev/null
NODES='n[1-8]'; . "$(dirname "$0")/../lib/lib.sh"
dip=1100; [ -z "${CONTROL:-}" ] || dip=3000
for ((t = 0; t < 400; t++)); do printf "$t.%s\n" 0,3000 "3,$dip" 5,3000 "8,$dip"; done >"$D/trace"
CAP=24kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.21:0" --trace "$D/trace"; all_answer
wl job start 1 "$NODES" && within 60 settings_are '> 16000' || unfit "the job does not get its watts"
wl node test "$NODES" --no-wait || unfit "the test is refused"
none_is_held() { [ "$(wl device show --json | jq 'all(.setting_w > 1500)')" = true ]; }
sleep 2
began=$SECONDS; within 90 none_is_held; right=$?
echo "after $((SECONDS - began)) s:"; wl node list; wl why 1
exit $right
