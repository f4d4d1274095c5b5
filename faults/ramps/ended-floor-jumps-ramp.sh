#!/bin/bash
# No fault. A job on 64 `bmc` nodes has a floor of 3kW, and 64 others are held at 1.3kW by the cap. Under `ramp set 60kW/min`, 1kW a second, the job ends, and its
# floors are put back at once, as a script would. The draw falls by 115kW, stays there for seconds, and then jumps back as the others get all those watts.
# Right (limits.md: an ended job's watts, and "what an idle node's floor frees", come only at the rate): at most 20kW in 8 s. CONTROL=1 lowers the floors 4 s after the end.
# shellcheck source=/dev/null
NODES='n[001-128]' . "$(dirname "$0")/../lib/lib.sh"; export NODES='n[001-128]'
printf '0,1.2kW\n9,3kW\n24,1.2kW\n600,1.2kW\n' >"$D/trace"
CAP=275kW roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg job "$WL" node --name 'n[001-064]' --listen "$NET.20:0" --trace "$D/trace"; sleep 24.05 & end=$!
bg busy "$WL" node --name 'n[065-128]' --listen "$NET.21:0" --demand 3.1kW; sleep 8
others() { wl device show 'n[065-128]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
{ wl job start a 'n[001-064]' && wl floor set 'n[001-064]' 3kW && wl ramp set 60kW/min; } >/dev/null || exit 2
wait $end; wl job end a >/dev/null || exit 2; [ -z "${CONTROL:-}" ] || sleep 4
before=$(others); wl floor set 'n[001-064]' 1.2kW --no-wait >/dev/null || exit 2
for second in {1..8}; do sleep 0.9; after=$(others); echo "after $second s the machine draws $((76800 + after)) W, from $((76800 + before)) W"; done; ((after - before <= 20000))
