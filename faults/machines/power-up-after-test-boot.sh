#!/bin/bash
# A rack has lost a PDU, so half of its 16 nodes are off and its limit is 12kW; `slurm on` for them is refused, as all floors would take 19.2kW.
# A technician boots those nodes for a few seconds, and powers them down again. Later Slurm's ResumeProgram runs: it powers them if `slurm on` succeeds.
# Right: it is still refused. 541ef50: it succeeds ("enforced"), and the rack's settings are 19.2kW under a limit of 12kW, for good.
# CONTROL=1 leaves the technician out.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; sleep 8
rack() { wl device show --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin) if d["node"] <= "n16"))'; }
boot() { bg booted "$WL" node --name 'n[01-08]' --listen "$NET.21:7500" --demand 2.5kW; }
wl node off 'n[01-08]' >/dev/null; wl circuit add rack 'n[01-16]' 12kW >/dev/null; try slurm on 'n[01-08]'
[ "$CONTROL" ] || { boot; sleep 3; stop booted; rm "$D"/dev/n0[1-8].*; } # powered down, they draw nothing
sleep 15; echo "the rack before: $(rack) W"
if wl slurm on 'n[01-08]'; then echo "slurm on succeeded, so the nodes are powered"; boot; fi
sleep 8; wl circuit list; settings=$(rack); echo "the rack: $settings W"; [ "$settings" -le 12000 ]
