#!/bin/bash
# A real node's GPU has limits from 500W to 560W, and ignores them. Its job draws a steady 504W. Its sensor is renewed every 2 s, with an error of up to 1%. `node test` is run on it.
# Right (quarantine.md: "A part passes only if its draw follows both steps", and "each step must stand out from its `error`"): it does not pass.
# Wrong: twelve readings of one held value pass for a steady sensor, so its next error passes for a step. CONTROL=1: the sensor has a new error every 20 ms.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
count=${COUNT:-3}; for n in $(seq "$count"); do gpu "r$n" 1; put "$(gpudir "r$n" 1)" power1_cap_min=500000000; done
CAP=8kW cluster "$count" enforce --rest 200W --boot 600W; cat "$D/check"; all_answer
bg sensor python3 -c '
import os, random, sys, time
while True:
    for d in sys.argv[2:]:
        open(d + "/.shows", "w").write(f"{round(504 * random.uniform(0.99, 1.01))}000000\n"); os.rename(d + "/.shows", d + "/shows")
    time.sleep(float(sys.argv[1]))' "$([ -n "${CONTROL:-}" ] && echo 0.02 || echo "${HELD:-2}")" $(for n in $(seq "$count"); do gpudir "r$n" 1; done)
sleep 8; began=$SECONDS; wl node test "r[1-$count]" --wait 100s --json | tee "$D/result"
echo "after $((SECONDS - began)) s"; wl node list; jq -e '(.passed // "") == ""' "$D/result"
