#!/bin/bash
# 64 of 128 nodes are off during the backup before an upgrade from $FORMAT6. Afterwards they are switched on, all get `when_cut_off: keep`, and root 2 is exchanged for root 4.
# The site then goes back by every step of deploying.md. Right: the old version serves again, and the settings fit the cap of 280kW.
NEW=$WL WL=$FORMAT6 NODES='n[001-128]'; source "$(dirname "$0")/../lib/lib.sh"
first() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg first "$WL" node --name 'n[001-064]' --listen "$NET.21:7401" --demand 3kW; }
second() { bg second "$WL" node --name 'n[065-128]' --listen "$NET.22:7401" --demand 3kW; }
CAP=280kW roots --enclave-size 64; first; sleep 6
wl node off 'n[065-128]' && wl backup "$D/b" || exit 2
halt; WL=$NEW; for n in 1 2 3; do root $n; done; first; sleep 3
wl node on 'n[065-128]' || exit 2; second; sleep 2
wl node set "$NODES" --when-cut-off keep && wl root add "$NET.4" || exit 2; root 4; sleep 5; wl root remove 2 || exit 2
halt; WL=$FORMAT6; rm "$D"/c/roots/mark-*
for n in 1 3 4; do bg root$n "$WL" restore "$D/b" --id $n --data "$D/old-$n" --cap 280kW; done
first; second; confirm; sleep 25
s=$(sum); echo "settings of $s W under a cap of 280000 W"; ((s > 160000 && s <= 280000))
