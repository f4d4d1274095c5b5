#!/bin/bash
# No fault. Under `ramp set 60kW/min`, 1kW a second, and far under the cap, 64 `inband` nodes draw a steady 3kW. A high-priority job on 128 others goes from 1.7kW a node to 2kW, and stays there.
# It leaps to watts that it does not draw, and the busy nodes are cut to under 2kW for them. The machine's draw falls by over 30kW, and then jumps back at once.
# Right (limits.md: the ramp bounds the rise "whatever the cause", with about 6 s worth in hand): it never rises by over 25kW in 3 s. CONTROL=1 keeps the job at 1.7kW.
export NODES='n[001-192]'
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
level=${LEVEL:-2000}; [ -z "${CONTROL:-}" ] || level=1700
printf '0,1700\n24,%d\n600,%d\n' "$level" "$level" >"$D/trace"
CAP=590kW roots --enclave-size 64 --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg light "$WL" node --name 'n[065-192]' --listen "$NET.20:0" --trace "$D/trace"; sleep 24 & rise=$!
bg busy "$WL" node --name 'n[001-064]' --listen "$NET.21:0" --demand 3kW; sleep 3
{ wl job start a 'n[001-064]' && wl job start b 'n[065-192]' --priority "${PRIORITY:-high}" && sleep 10 && wl ramp set 60kW/min; } >/dev/null 2>&1 || exit 2; wait $rise
for _ in {1..70}; do wl device show --json | tr -d '\n'; echo; sleep 0.2; done | python3 -c '
import json, sys, time
seen = [(time.monotonic(), sum(min(d["bound_w"], 3000 if d["node"] <= "n064" else int(sys.argv[1])) for d in json.loads(line))) for line in sys.stdin]
print("the machine drew, in kW:", *(w // 1000 for _, w in seen))
rise = max(b - a for s, a in seen for t, b in seen if s <= t <= s + 3); print("it rose by", rise, "W within 3 s")
sys.exit(rise > 25000)' "$level"
