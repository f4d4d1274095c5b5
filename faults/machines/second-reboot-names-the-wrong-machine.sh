#!/usr/bin/env bash
# A held node reboots at a new address twice, and its circuit has room only for the first machine's reserve.
# Right: the warning gives the address at which the node runs, and the `node off --spare` that it advises gives the node its watts.
# Wrong: it says that the node runs at its first address, which is long dead. `--spare` is called enforced, and leaves 12.4kW reserved for that machine.
source "$(dirname "$0")/../lib/lib.sh"
CAP=160kW roots --reclaim-after 1h; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'
boot() { bg held "$WL" node --name 'n[01-04]' --listen "$NET.$1:0" --demand 3kW; }
reboot() { kill -KILL "$PID_held"; wait "$PID_held"; rm "$D"/dev/n0[1-4].*; boot "$1"; sleep 12; }
boot 21; all_answer; wl circuit add rack 'n[01-16]' 44kW && wl job start j 'n[01-04]' --priority high || exit 2; sleep 3
reboot 22; reboot 23; wl status | tee "$D/said"; wrong=0
! grep -q "runs at $NET.2[12]" "$D/said" || wrong=1
wl node off 'n[01-04]' --spare && within 10 status_is '.answering == 64 and .floors_w == 76800' || wrong=1
wl node list 'n[01-04]'; exit $wrong
