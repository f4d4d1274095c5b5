#!/bin/bash
# Images are taken of the three roots. A fourth root is added and removed again. After a power cut all three come back from their images, and the manager and the agents boot.
# Right (S10, S11): the nodes get their watts, or `status` or `root list` says that the disks were rolled back. CONTROL=1 adds no root.
# Wrong: the leader silently ignores the manager. All nodes stay at their floors, and the operator is told to start a manager that is running.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
start() { for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
CAP=150kW roots; cd "$D" || exit 2; sleep 1; halt; mkdir image; cp -a c data-? image; start; sleep 4
[ -n "${CONTROL:-}" ] || { copy admin; wl root add "$NET.4" --cluster admin >/dev/null || exit 2; root 4 --cluster admin; sleep 5; wl root remove 4 --cluster admin >/dev/null || exit 2; }
sleep 1; halt; rebooted; rm -r c data-?; mv image/* .; start; sleep 20
{ wl status; wl root list; } 2>&1 | tee said; grep -h ERROR root?.log; s=$(sum); echo "settings of $s W; the floors are 76800 W"
((s > 145000)) || grep -q 'rolled back' said
