#!/usr/bin/env bash
# A hall's floors of 102.4kW, in a base of 104kW, are levelled to the same sum while the nodes whose floors fall are silent. The devices whose raises wait then stick at their highest setting.
# Right (C16): the site cuts the other hall so that those devices fit its cap of 280kW. CONTROL=1 does not level the floors.
# Wrong: their excess is counted from the raised floors, which the hall no longer tells of, so 11kW of it are lent to the other hall.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 280kW; cluster a 1; cluster b 2; stop aagent
bg low "$WL" node --cluster "$D/a" --name 'a[01-32]' --listen "$NET.15:0" --demand 3.1kW
bg high "$WL" node --cluster "$D/a" --name 'a[33-64]' --listen "$NET.15:0" --demand 3kW
sleep 5; admit a 104kW; admit b 80kW
at a floor set 'a[33-64]' 2kW || exit 2
stop high; sleep 4
[[ -n ${CONTROL:-} ]] || at a floor set 'a[01-64]' 1.6kW --no-wait || exit 2
sleep 2; wl device hold 'a[01-32]' 3.1kW || exit 2
sleep 12; at a status; at site status
all=$((99 + 64 + $(kw b))); echo "the stuck devices, the silent ones' floors and hall b have ${all}kW"
((all <= 280))
