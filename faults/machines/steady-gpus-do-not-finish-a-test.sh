#!/bin/bash
# A real node has four sound GPUs of 100W to 560W, and draws up to 1.8kW as it boots, which is its floor. They are busy, and their sensors are true to 0.2%. `node test` is run on it.
# Right (quarantine.md: "10 s under a guard"; only a noisy sensor needs longer): it passes.
# Wrong: each level waits for twelve windows, or for many changes of the value. CONTROL=1: the floor is 600W, so the steps are larger.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
for n in 1 2 3 4; do gpu r1 $n; done
CAP=30kW cluster 1 enforce --rest 200W --boot "$([ -n "${CONTROL:-}" ] && echo 600W || echo 1800W)"; all_answer
bg sensor python3 -c '
import os, random, sys, time
while True:
    for d in sys.argv[1:]:
        try: limit = int(open(d + "/power1_cap").read()) / 1e6
        except ValueError: continue
        open(d + "/.shows", "w").write(f"{round(limit * random.uniform(0.998, 1.002))}000000\n"); os.rename(d + "/.shows", d + "/shows")
    time.sleep(0.05)' "$(gpudir r1 1)" "$(gpudir r1 2)" "$(gpudir r1 3)" "$(gpudir r1 4)"
sleep 5; began=$SECONDS; wl node test r1 --wait "${WAIT:-60s}"; verdict=$?
echo "after $((SECONDS - began)) s"; wl node list; exit $verdict
