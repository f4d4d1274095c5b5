#!/usr/bin/env bash
# Floors of 102.4kW fit a limit of 104kW that starts in 25 s, and is called enforced. They are levelled, to the same sum, while the nodes whose floors fall are silent.
# So the raises wait. Long before the limit starts, another load reads 2kW for a second, and then 1kW again.
# Right (C7): the raises go on waiting, and the limit holds from its start. CONTROL=1 leaves that reading out.
# Wrong: the raises are made during that second, and the floors alone are 115.2kW under the limit.
# shellcheck source=/dev/null disable=SC2034
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]' low; agent 'n[33-64]'; sleep 3
wl floor set 'n[33-64]' 2kW && wl load set cooling 1kW || exit 2
start=$((SECONDS + 25))
wl limit add dr 104kW --from "$(date -u -d '25 seconds' +%FT%TZ)" --for 1h || exit 2
stop agent
try floor set "$NODES" 1.6kW --no-wait; sleep 6
[[ -n ${CONTROL:-} ]] || wl load set cooling 2kW || exit 2
sleep 1; wl load set cooling 1kW || exit 2
sleep $((start + 6 - SECONDS))
wl status; watts=$(sum); echo "the settings are $watts W, where the limit leaves 103000"
((watts <= 103000))
