#!/usr/bin/env bash
# Floors of 102.4kW, under a cap of 114kW, are levelled to the same sum while the nodes whose floors fall are silent. Six devices whose raises wait then stick at their highest setting.
# Right (C16): the other nodes are cut so that those fit the cap, for which there is room. CONTROL=1 does not level the floors.
# Wrong: their excess is counted from the raised floors, for which no watt is kept, so the settings stay 2.4kW over the cap.
# shellcheck source=/dev/null disable=SC2034
source "$(dirname "$0")/../lib/lib.sh"
CAP=114kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]' low; agent 'n[33-64]'; sleep 3
wl floor set 'n[33-64]' 2kW || exit 2
stop agent; sleep 4
[[ -n ${CONTROL:-} ]] || wl floor set "$NODES" 1.6kW --no-wait || exit 2
sleep 2; wl device hold 'n[01-06]' 3.1kW || exit 2
sleep 12; wl status; watts=$(sum); echo "the settings are $watts W under 114000"
((watts <= 114000))
