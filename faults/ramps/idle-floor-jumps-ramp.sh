#!/bin/bash
# 64 idle nodes still have the floor of 3kW that they were given for a job, and 64 busy ones are held at 1.3kW by the cap. Under `ramp set 60kW/min`, 1kW a second,
# the idle nodes' floors are put back to 1.2kW. The busy nodes get all those watts at once, and the machine's draw rises by over 100kW within a second.
# Right (limits.md: the ramp bounds the rise "whatever the cause", with about 6 s worth in hand): at most 15kW in 3 s. CONTROL=1 frees the same watts by raising the cap.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=275kW; roots --feed 400kW --device "${DEVICE:-ideal}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg idle "$WL" node --name 'n[001-064]' --listen "$NET.20:0" --demand 1.2kW; bg busy "$WL" node --name 'n[065-128]' --listen "$NET.21:0" --demand 3.1kW; sleep 3
draw() { wl device show 'n[065-128]' --json | python3 -c 'import json, sys; print(64 * 1200 + sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
wl floor set 'n[001-064]' 3kW >/dev/null && wl ramp set 60kW/min >/dev/null || exit 2; sleep 8; before=$(draw)
if [ -n "${CONTROL:-}" ]; then wl cap set 390kW; else wl floor set 'n[001-064]' 1.2kW; fi >/dev/null || exit 2
sleep 1; soon=$(draw); sleep 2; after=$(draw)
echo "the machine drew $before W, $soon W after 1 s, and $after W after 3 s"; wl status | grep -E '^(ramp|draw)'; ((after - before <= 15000))
