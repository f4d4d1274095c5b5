#!/usr/bin/env bash
# A held node reboots at a new address three times, and its circuit has room only for the first machine's reserve.
# Right: the `node off --spare` that `status` advises gives the node its watts, as only its newest machine runs.
# Wrong: it is refused for good, since "agents were heard". The node stays at its floor.
source "$(dirname "$0")/../lib/lib.sh"
CAP=160kW roots --reclaim-after 1h; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'
boot() { bg held "$WL" node --name 'n[01-04]' --listen "$NET.$1:0" --demand 3kW; }
reboot() { kill -KILL "$PID_held"; wait "$PID_held"; rm "$D"/dev/n0[1-4].*; boot "$1"; sleep 12; }
boot 21; all_answer; wl circuit add rack 'n[01-16]' 44kW && wl job start j 'n[01-04]' --priority high || exit 2; sleep 3
reboot 22; reboot 23; reboot 24; wl status
for _ in 1 2 3; do wl node off 'n[01-04]' --spare; sleep 5; done
wl node list n01; status_is '.answering == 64'
