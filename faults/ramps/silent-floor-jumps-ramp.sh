#!/bin/bash
# 64 busy nodes have a floor of 3kW, and their agent dies. Under `ramp set 60kW/min`, 1kW a second, 64 others are climbing after a rack's limit was lifted. An operator puts
# the silent nodes' floors back to 1.2kW, which cannot reach them. The others are raised by over 100kW at once, and the machine's draw jumps by that much.
# Right (limits.md: the ramp bounds the rise "whatever the cause", with about 6 s worth in hand): at most 15kW in 3 s. CONTROL=1 changes no floor.
# shellcheck source=/dev/null
NODES='n[001-128]' . "$(dirname "$0")/../lib/lib.sh"; export NODES='n[001-128]'
CAP=396kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg gone "$WL" node --name 'n[001-064]' --listen "$NET.20:0" --demand 3kW; bg busy "$WL" node --name 'n[065-128]' --listen "$NET.21:0" --demand 3.1kW; sleep 3
{ wl floor set 'n[001-064]' 3kW && wl circuit add rack 'n[065-128]' 80kW && wl ramp set 60kW/min; } >/dev/null || exit 2; sleep 2
stop gone; sleep 8; wl circuit set rack 200kW >/dev/null || exit 2; sleep 2; before=$(sum)
[ -n "${CONTROL:-}" ] || wl floor set 'n[001-064]' 1.2kW --no-wait >/dev/null || exit 2
sleep 1; soon=$(sum); sleep 2; after=$(sum)
echo "the settings, all of which are drawn, were $before W, $soon W after 1 s, and $after W after 3 s"; ((after - before <= 15000))
