#!/bin/bash
# COUNT devices of 6,000 ignore their limits, which is more than one entry takes. The leader is killed as they are caught. They then obey again while idle enough to be untestable.
# Right (quarantine.md): all are quarantined, stay so through a restart of all roots, and the others make room for them.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../bills/manylib.sh"
count=${COUNT:-4500}; stuck=$(printf 'n[00001-%05d]' "$count"); CAP=16500kW PER=3000 DEMAND=3.1kW big 6000; within 20 settings_are '>= 16400000' || unfit "no watts"
held() { wl node list --state quarantined --json | jq '[.. | objects | select(has("enclave"))] | length'; }
all_held() { (($(held) == count)); }
n=$(leader); wl device hold "$stuck" 3.1kW >/dev/null || unfit "not held"; began=$SECONDS; sleep 1; crash "root$n"; status=0
within 30 all_held || status=1; echo "$(held) quarantined after $((SECONDS - began)) s"; root "$n"
others() { [ "$(wl device show --json | jq "[.[] | select((.node[1:] | tonumber) > $count) | .setting_w] | add <= 16500000 - 3100 * $count")" = true ]; }
within 10 others || status=1; echo "room after $((SECONDS - began)) s"
for n in 1 2 3; do crash root$n; done; for n in 1 2 3; do root $n; done; within 30 all_held || status=1; sleep 8; others || status=1; wl status
wl device release "$stuck" >/dev/null; none() { (($(held) == 0)); }; within 60 none || status=1; echo "$(held) are left after $((SECONDS - began)) s"; exit $status
