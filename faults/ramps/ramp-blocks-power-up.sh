#!/bin/bash
# A healthy machine of 640 busy nodes with bmc devices is at its cap, which is falling at 16% a minute. (At 8%, or 2MW/min on 24MW, most runs show the same.)
# Slurm wants to power one more node up. Its floor fits with over 200kW to spare, now and at the ramp's end, so the change is saved.
# Right: the floor is reserved within seconds, and `slurm on` exits 0. 541ef50: it is not reserved while the ramp lasts, so `slurm on` fails, and Slurm
# would mark the node down and requeue its job. A higher floor waits in the same way, and so does a meter's reading that was met long ago.
# CONTROL=1 lowers the cap with no ramp.
NODES='n[001-704]' CAP=1500kW; . "$(dirname "$0")/../lib/lib.sh"
roots --device bmc --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[065-704]'; sleep 8
wl node off 'n[001-064]' >/dev/null; wl load set cooling 10kW >/dev/null; sleep 5
if [ "$CONTROL" ]; then try cap set 1000kW; else try cap set 1000kW --ramp 240kW/min; fi; sleep 4
began=$SECONDS; wl load set cooling 11kW --wait 15s 2>&1 | tail -1; echo "load set: $((SECONDS - began)) s"
began=$SECONDS; wl slurm on n001; code=$?; echo "slurm on: exit $code after $((SECONDS - began)) s"
wl status | grep -E '^(ceiling|floors|pending)'
exit $code
