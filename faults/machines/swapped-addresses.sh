#!/bin/bash
# n01 and n02 reboot, and DHCP gives each the other's address. Nothing runs twice.
# Right: `status` does not claim that n01 also runs at the address that serves n02, nor say to power that machine down. It may keep the old floors until `node off --spare`. 541ef50: it does both.
. "$(dirname "$0")/../lib/lib.sh"
boot() { rm -f "$D/dev/$1".*; bg "$1" "$WL" node --name "$1" --listen "$NET.$2:7401" --demand 2.5kW; }
CAP=150kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[03-64]'; boot n01 31; boot n02 32; sleep 4
kill $PID_n01 $PID_n02; sleep 4; boot n01 32; boot n02 31; sleep 12
try node list 'n[01-02]'; wl status >"$D/status" || exit 2; grep -E '^(floors|warning)' "$D/status"
! grep -qE 'also runs at|Power those down' "$D/status"
