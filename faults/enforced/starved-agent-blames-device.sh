#!/bin/bash
# An agent of 320 nodes gets a millisecond or two of CPU five times a second, so its simulated devices' writes land late. No pause is
# long enough to be excused. Right: `status` may call the nodes silent, but blames no device. CONTROL=1 leaves the agent alone.
CAP=1400kW NODES='n[001-640]'; . "$(dirname "$0")/../lib/lib.sh"
printf '0,3kW\n0.7,1.5kW\n1.4,2.6kW\n' >"$D/trace"
roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[001-320]'
bg swinging "$WL" node --name 'n[321-640]' --listen "$NET.21:0" --trace "$D/trace"; sleep 4
[ -n "${CONTROL:-}" ] || bg starving python3 -c 'import os, random, signal, sys, time
while True:
    os.kill(int(sys.argv[1]), signal.SIGSTOP); time.sleep(random.uniform(0.05, 0.3))
    os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(0.0015)' "$PID_agent"
for _ in {1..100}; do sleep 0.2; wl status >>"$D/status" || exit 2; done
! grep devices_departing "$D/status"
