#!/bin/bash
# 16 of 64 devices ignore their grants of 1.2kW. Their job draws that, and 1.45kW for 0.2 s in every 6 s, so the machine then passes its cap by 4kW.
# Right (promises.md: the sensor shows such a device within 2 s): they are named, at the latest after ten such peaks. Wrong: never, and the cap stays "enforced". CONTROL=1 has peaks of 0.5 s.
. "$(dirname "$0")/../lib/lib.sh"
printf '0,1.2kW\n3,1.45kW\n%s,1.2kW\n4.6,1.2kW\n' "$([ -n "$CONTROL" ] && echo 3.5 || echo 3.2)" >"$D/trace"
CAP=130kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg steady "$WL" node --name 'n[17-64]' --listen "$NET.20:0" --demand 3.1kW
bg peaking "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; sleep 4
wl job start steady 'n[17-64]' --priority high && wl device hold 'n[01-16]' 3.1kW || exit 2
for _ in $(seq 60); do sleep 1; wl status | grep devices_departing && exit 0; done
wl status | grep -E '^(cap|warning)'; exit 1
