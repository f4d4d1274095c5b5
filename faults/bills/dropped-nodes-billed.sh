#!/bin/bash
# Needs root. A rack of 32 nodes is cut off. Slurm drops them from a job that runs with --no-kill, and a reconciliation says so. The job goes on with its other 32.
# 25 s later the rack is back. Its agents have counted for the job all that time, and the roots trim a tally only at the job's end, so the job pays for nodes that it no longer had.
# Right (J5): no more is measured than the job had: the energy is at most 2.5kW for each of its node-seconds. CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'
bg rack "$WL" node --name 'n[33-64]' --listen "$NET.21:0" --demand 2.5kW; sleep 3
queue '7 n[01-64] ana fluids batch'; hook prolog 7 'n[01-64]' ana fluids batch || exit 2; sleep 2
[ "$CONTROL" ] || nft "add table t; add chain t in { type filter hook input priority 0; }; add rule t in ip saddr $NET.21 drop; add rule t in ip daddr $NET.21 drop" || exit 2
sleep 3; queue '7 n[01-32] ana fluids batch'; wl slurm reconcile || exit 2; sleep 25
nft flush ruleset; sleep 8; queue; hook epilog 7 'n[01-32]' ana fluids batch; sleep 3
try job show 7; try usage --csv
wl usage --csv | awk -F, '$1 == "fluids" { printf "%d W for each node-second; no node drew over 2500\n", $4 / $3; ok = $4 <= 1.01 * 2500 * $3 } END { exit !ok }'
