#!/bin/bash
# Under `ramp set 60kW/min`, 1kW a second, and far under the cap, 64 `bmc` nodes draw a steady 3kW and 128 are idle. The idle nodes' agent is restarted, as in an upgrade;
# HOW=boot has them switched on and powered up instead. No demand changes, yet the busy nodes are cut by about 70kW for seconds, and then jump back.
# Right (limits.md: the ramp bounds the rise "whatever the cause", with about 6 s worth in hand): their settings never rise by over 20kW in 3 s. CONTROL=1 does neither.
export NODES='n[001-192]'
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
idle() { bg idle "$WL" node --name 'n[065-192]' --listen "$NET.20:7401" --demand 1.2kW; }
CAP=590kW roots --enclave-size 64 --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg busy "$WL" node --name 'n[001-064]' --listen "$NET.21:0" --demand 3kW; [ "${HOW:-}" = boot ] || idle; sleep 9
[ "${HOW:-}" != boot ] || wl node off 'n[065-192]' >/dev/null || exit 2
{ wl job start a 'n[001-064]' && sleep 5 && wl ramp set 60kW/min; } >/dev/null || exit 2; sleep 6
if [ -n "${CONTROL:-}" ]; then :; elif [ "${HOW:-}" = boot ]; then wl node on 'n[065-192]' >/dev/null || exit 2; idle; else stop idle; idle; fi
for _ in {1..60}; do wl device show 'n[001-064]' --json | tr -d '\n'; echo; sleep 0.2; done | python3 -c '
import json, sys, time
seen = [(time.monotonic(), sum(min(d["bound_w"], 3000) for d in json.loads(line))) for line in sys.stdin]
print("the busy nodes drew, in kW:", *(w // 1000 for _, w in seen))
sys.exit(max(b - a for s, a in seen for t, b in seen if s <= t <= s + 3) > 20000)'
