#!/bin/bash
# Three real nodes have a GPU whose limits go from 500W to 560W. r1's ignores them, and is caught. Its job then draws a steady 504W, and its sensor is renewed every 2 s with an error of up to 1%.
# Right (quarantine.md: it "passes once the parts that were caught follow the test's steps"): r1 stays in quarantine, and the cap holds when its job wants more.
# Wrong: the sensor's errors pass for both steps. The quarantine ends, and its reserve goes to the others. CONTROL=1: the sensor has a new error every 20 ms.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2 r3; do gpu $r 1; put "$(gpudir $r 1)" power1_cap_min=500000000; done
CAP=2190W cluster 3 enforce --rest 200W --boot 600W; all_answer
stuck=$(gpudir r1 1); quarantined() { wl node list --state quarantined 2>/dev/null | grep -q '^r1 '; }
sleep 3; put "$stuck" shows=600000000; within 30 quarantined || { wl node list; unfit "r1 is not caught"; }
bg sensor python3 -c '
import os, random, sys, time
while True:
    open(sys.argv[2] + "/.shows", "w").write(f"{round(504 * random.uniform(0.99, 1.01))}000000\n"); os.rename(sys.argv[2] + "/.shows", sys.argv[2] + "/shows")
    time.sleep(float(sys.argv[1]))' "$([ -n "${CONTROL:-}" ] && echo 0.02 || echo "${HELD:-2}")" "$stuck"
began=$SECONDS; throughout 180 quarantined && exit
echo "the quarantine ended after $((SECONDS - began)) s"; sleep 6; wl node list; wl status
echo "at its 600W, r1 would take the draw to $((600 + 600 + $(limits r2 r3))) W"; exit 1
