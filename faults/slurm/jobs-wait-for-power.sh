#!/bin/bash
# Needs root and a real Slurm: see slurmlib.sh. A limit leaves the nodes little more than their floors, and slurm.md's recipe is run as it stands there.
# Right: a new job waits. It starts once the limit is gone, with its partition's range, and the next starts though no root answers. CONTROL=1 runs no recipe, and is wrong.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; ip link add own type veth peer name peer; ip addr add 10.61.9.1/24 dev own; ip link set own up # Slurm wants an address beside loopback
. "$(dirname "$0")/../lib/lib.sh"
. "$(dirname "$0")/../lib/slurmlib.sh"; up; echo 'batch: {min: 2kW, max: 2.2kW}' >"$D/c/partitions.yaml"; slurm
recipe() { [ -n "$CONTROL" ] || sed -n "s,/etc/wattlease,$D/c,g; /^nodes=/,/^scontrol/p" "$(dirname "$0")/../../docs/slurm.md" | PATH=$D/p/bin:$PATH bash; }
starts() { for _ in $(seq "$2"); do [ "$(squeue -h -j "$1" -o %T)" = RUNNING ] && return; sleep 1; done; false; }
try limit add dr 100kW --for 1h; recipe
id=$(submit -N2 --wrap 'sleep 100'); starts "$id" 6 && exit 1
try limit set dr --from +1h --for 1h; recipe; starts "$id" 4 && exit 1
try limit remove dr; recipe; starts "$id" 20 || exit 1
sleep 2; reconcile; try why "$id"; wl why "$id" | grep -q "own maximum, 2.2kW" || exit 1
try limit add dr 100kW --for 1h; recipe; stop root1; stop root2; stop root3; recipe
starts "$(submit --wrap 'sleep 100')" 20
