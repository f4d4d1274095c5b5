#!/usr/bin/env bash
# Floors of 102.4kW fit a limit of 104kW that starts in 25 s, and is called enforced. They are levelled, to the same sum, while the agent of the nodes whose floors fall is down.
# Right: a limit that was saved 10 s ahead holds from its start. So the levelling is refused, or its raises wait for the other floors to fall.
# Wrong: the raises are made at once, as today's cap has room, and the floors alone are 115.2kW under the limit. CONTROL=1: no agent is down.
# HOW=circuit puts the limit on a circuit. HOW=ramp lowers the cap by a ramp instead.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]' low; agent 'n[33-64]'; sleep 3
wl floor set 'n[33-64]' 2kW || exit 2
start=$((SECONDS + 25)) from=$(date -u -d '25 seconds' +%FT%TZ)
case ${HOW:-} in
circuit) wl circuit add row "$NODES" 190kW && wl limit add dr 104kW --circuit row --from "$from" --for 1h ;;
ramp) wl cap set 104kW --ramp 220kW/min --no-wait ;;
*) wl limit add dr 104kW --from "$from" --for 1h ;;
esac || exit 2
[[ -n ${CONTROL:-} ]] || stop agent
try floor set "$NODES" 1.6kW --no-wait
sleep $((start + 6 - SECONDS))
wl status; watts=$(sum); echo "the settings are $watts W under 104000"
((watts <= 104000))
