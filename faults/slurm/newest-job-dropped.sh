#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. 34 small jobs share a node of 64 cores, and then one from an urgent partition starts there. The hook keeps the newest 32, so the node is served as high.
# squeue sorts by partition, not by start, and a reconciliation takes later lines for newer jobs. Right: the newest job stays listed, and the node high.
# 541ef50: the reconciliation ends it and brings back an older one, so it runs at low priority and is billed no more. CONTROL=1 starts 30 small jobs.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n -p -f --mount-proc --kill-child bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; printf 'express: high\nshared: low\n' >"$D/c/partitions.yaml"
slurm SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides "NodeName=n05 NodeHostname=localhost NodeAddr=127.0.0.1 Port=17005 CPUs=64" \
  "PartitionName=express Nodes=n05" "PartitionName=shared Nodes=n05"; bg slurmd5 slurmd -D -N n05; sleep 3
submit -p shared --array=1-$((CONTROL ? 30 : 34)) --wrap 'sleep 40' >/dev/null; sleep 6; id=$(submit -p express --wrap 'sleep 40'); sleep 4
echo "running in Slurm: $(squeue -h -t R | wc -l)"; echo "before: $(wl job list | grep "^$id ")"; reconcile; echo "after: $(wl job list | tee "$D/list" | grep "^$id ")"
squeue -j "$id"; kill -9 $PID_slurmd5; grep -q "^$id .*high" "$D/list"
