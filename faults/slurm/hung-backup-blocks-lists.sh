#!/bin/bash
# Needs root, a real Slurm (see slurmlib.sh) and a user `slurm`. The site has MessageTimeout=30, and its backup controller hangs. The primary is well, and squeue answers at once.
# But for any user but root the reconciliation first runs `scontrol show config`, which prints its answer and then pings every controller.
# Right: the unit's user can reconcile, so a job whose end was lost is ended. f1db4f7 fails after 20 s, every time. CONTROL=1 has the backup refuse connections.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
heard() { for _ in $(seq 100); do wl job list | grep -q "^$1 " && return; sleep 0.2; done; exit 2; }
CAP=190kW; up; slurm "SlurmctldHost=standby(127.0.0.9)" MessageTimeout=30
[ "$CONTROL" ] || bg standby python3 -c 'import socket, time; s = socket.create_server(("127.0.0.9", 7817), backlog=99); time.sleep(300)'
nft 'add table ip t; add chain ip t out { type nat hook output priority -100; }; add rule ip t out ip daddr 127.0.0.9 tcp dport 6817 dnat to 127.0.0.9:7817' || exit 2
chmod 755 "$D" "$D/c"; chmod 644 "$D"/c/{cluster.yaml,ca.pem}; chown slurm "$D/c/slurm.token"; wl job start 999 'n[01-04]' || exit 2; sleep 1
as() { setpriv --reuid slurm --regid slurm --clear-groups "$@"; }
time as squeue || exit 2; time as "$WL" slurm reconcile --token-file "$D/c/slurm.token"; echo "[exit $?]"
try job list; [ "$CONTROL" ] || stop standby; ! wl job list | grep -q '^999 '
