#!/bin/bash
# Slurm has powered n[01-16] down. A technician boots them by hand, so their floors are reserved as those of machines that are off and heard. They are then powered down again,
# and SuspendProgram runs `slurm off`. It takes nodes in the state "off" as done, sends nothing and exits 0, and the 19.2 kW stay reserved.
# Right (I6): `slurm off` frees each node's floor once its agent is silent, as `node off` does, or it fails. CONTROL=1 says `node off` in its place.
. "$(dirname "$0")/../lib/lib.sh"
floors() { wl status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["floors_w"])'; }
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'; sleep 8
wl slurm off 'n[01-16]' || exit 2; for _ in $(seq 20); do [ "$(floors)" = 57600 ] && break; sleep 0.5; done; [ "$(floors)" = 57600 ] || exit 2
agent 'n[01-16]' 2; sleep 4; [ "$(floors)" = 76800 ] || exit 2
stop agent2; sleep 8
if [ "$CONTROL" ]; then wl node off 'n[01-16]'; else wl slurm off 'n[01-16]'; fi; code=$?; echo "exit $code"; sleep 5
wl status | grep -E '^(floors|warning)'
((code != 0)) || [ "$(floors)" = 57600 ]
