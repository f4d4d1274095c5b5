#!/bin/bash
# 16 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. `node remove` takes their grants and gives the watts to others.
# Their agents know within 0.3 s, but all except the witnesses tell nobody until their next announcement. For about 6 s the machine draws 243kW under 220kW.
# Right (C26, B1): they are named, and others are cut, within 2 s. CONTROL=1 cuts them by a lower priority in place of the removal.
NODES='n[01-80]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=220kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 3
wl job start j 'n[01-16]' --priority high >/dev/null || exit 2; sleep 3; wl device hold 'n[01-16]' 3.1kW; sleep 2; (($(sum) <= 220000)) || exit 2
if [ -n "$CONTROL" ]; then wl job priority j low --no-wait; else wl node remove 'n[01-16]'; fi || exit 2
sleep 3; s=$(sum); wl status | grep -E '^cap|departing'; echo "3 s later the machine draws $s W under a cap of 220000 W"; ((s <= 220000))
