#!/bin/bash
# No fault. Under `ramp set 60kW/min`, 1kW a second, and far under the cap, 64 `bmc` nodes draw a steady 3kW. A job on 128 others goes from 1.2kW a node to 1.35kW, and stays there.
# It is taken to want 3.1kW, and the busy nodes are cut for watts that it does not draw. The machine's draw falls by about 55kW for seconds, and then jumps back.
# Right (limits.md: the ramp bounds the rise "whatever the cause", with about 6 s worth in hand): it never rises by over 25kW in 3 s. CONTROL=1 keeps the job at 1.2kW.
export NODES='n[001-192]'
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
level=1350; [ -z "${CONTROL:-}" ] || level=1200
printf '0,1200\n28,%d\n600,%d\n' $level $level >"$D/trace"
CAP=590kW roots --enclave-size 64 --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg light "$WL" node --name 'n[065-192]' --listen "$NET.20:0" --trace "$D/trace"; sleep 28 & rise=$!
bg busy "$WL" node --name 'n[001-064]' --listen "$NET.21:0" --demand 3kW; sleep 6
{ wl job start a 'n[001-064]' && wl job start b 'n[065-192]' && sleep 6 && wl ramp set 60kW/min; } >/dev/null 2>&1 || exit 2; wait $rise
for _ in {1..70}; do wl device show --json | tr -d '\n'; echo; sleep 0.2; done | python3 -c '
import json, sys, time
seen = [(time.monotonic(), sum(min(d["bound_w"], 3000 if d["node"] <= "n064" else int(sys.argv[1])) for d in json.loads(line))) for line in sys.stdin]
print("the machine drew, in kW:", *(w // 1000 for _, w in seen))
sys.exit(max(b - a for s, a in seen for t, b in seen if s <= t <= s + 3) > 25000)' $level
