#!/bin/bash
# After a backup, 32 nodes of 300 to 900 W are refitted by the manual with hardware of 1.2 to 3.1kW. The roots are restored while those agents are out of reach.
# Each is counted at its old highest setting, 900 W, and draws its floor of 1.2kW: the settings pass the cap while `status` says "enforced".
# Right (B1, O6): the settings fit. CONTROL=1 takes the backup after the refit.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots --type 'name=cpu nodes=n[33-64] min=300W max=900W'; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' 2; sleep 3
wl backup "$D/b" >/dev/null; stop agent2; for n in $(seq 33 64); do rm "$D/dev/n$n".*; done; sleep 6
{ wl node off 'n[33-64]' && wl node set 'n[33-64]' --min 1.2kW --max 3.1kW && wl node on 'n[33-64]'; } >/dev/null || exit 2
bg agent2 "$WL" node --name 'n[33-64]' --listen "$NET.20:0" --min 1.2kW --max 3.1kW; sleep 2
[ -n "$CONTROL" ] && wl backup "$D/b" >/dev/null; kill -STOP "$PID_agent2"
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 120kW; done; confirm; sleep 24
wl status | grep -E '^(cap|floors|warning)' | cut -c1-150; s=$(sum); echo "settings of $s W under a cap of 120000 W"; ((s <= 120000))
