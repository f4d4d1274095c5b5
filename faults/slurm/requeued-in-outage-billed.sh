#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# Two roots are down for 35 s. Early in that time a job is requeued, so its end notice is lost, and another account's job takes its nodes.
# Right: it is billed the 10 s that it ran. CONTROL=1 cancels the job instead.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm; wl floor set 'n[01-04]' 2.6kW >/dev/null # so that the nodes draw 2.5 kW throughout
first=$(submit -N4 -A first --wrap 'sleep 200'); sleep 8; reconcile || exit 2
stop root1; stop root2; sleep 2; if [ "$CONTROL" ]; then scancel "$first"; else scontrol requeue "$first"; fi
second=$(submit -N4 -A second --wrap 'sleep 200'); sleep 33; root 1; root 2; wl token whoami --timeout 30s >/dev/null; sleep 2
squeue -t all -o '%i %a %T %V %S %e'; reconcile; sleep 8; try job show "$first"
wl job show "$first" --json | python3 -c 'import json, sys; j = json.load(sys.stdin); print("it ran about 10 s, and is billed", j["measured_s"], "s measured"); sys.exit(j["measured_s"] > 14)'
