#!/bin/bash
# A real node's GPU has limits from 500W to 560W, and ignores them. Its job draws 504W, and drifts by 1% every 48 to 73 s. Its sensor is true to 1W. `node test` is run on it.
# Right (quarantine.md: "A part passes only if its draw follows both steps", and "each step must stand out from its `error`"): it does not pass.
# Wrong: about one in five passes, since its drift happens to follow both steps. CONTROL=1: the job does not drift.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
count=${COUNT:-6}; for n in $(seq "$count"); do gpu "r$n" 1; put "$(gpudir "r$n" 1)" power1_cap_min=500000000; done
CAP=8kW cluster "$count" enforce --rest 200W --boot 600W; cat "$D/check"; all_answer
bg sensor python3 -c '
import math, os, random, sys, time
while True:
    for i, d in enumerate(sys.argv[2:]):
        open(d + "/.shows", "w").write(f"{round(504 + float(sys.argv[1]) * math.sin(time.time() * 2 * math.pi / (48 + 5 * i)) + random.uniform(-1, 1))}000000\n"); os.rename(d + "/.shows", d + "/shows")
    time.sleep(0.02)' "$([ -n "${CONTROL:-}" ] && echo 0 || echo 5)" $(for n in $(seq "$count"); do gpudir "r$n" 1; done)
sleep 8; began=$SECONDS; wl node test "r[1-$count]" --wait 150s --json | tee "$D/result"
echo "after $((SECONDS - began)) s"; wl node list; jq -e '(.passed // "") == ""' "$D/result"
