#!/bin/bash
# During an upgrade, 16 agents of 0.6.0 that keep their settings are paused and taken for off. Then they resume.
# Right: the cluster sends about as many datagrams as before. CONTROL=1 runs the new version on those nodes.
# Wrong: the leader answers each announcement with a probe that says to fall, and an old agent answers each probe with an announcement, as fast as both can, for good.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"; ip link set lo up || exit 2
source "$(dirname "$0")/../lib/lib.sh"
program=$FORMAT6; [ -z "$CONTROL" ] || program=$WL
sent() { awk '/^Udp: [0-9]/ { print $5 }' /proc/net/snmp; }
rate() { local from; from=$(sent); sleep 3; echo $((($(sent) - from) / 3)); }
CAP=198kW; roots --when-cut-off keep
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[17-64]' --listen "$NET.20:0"; bg hung "$program" node --name 'n[01-16]' --listen "$NET.21:0"; sleep 5
before=$(rate); (($(sum) > 197000)) || exit 2
kill -STOP "$PID_hung"; sleep 3
wl node off 'n[01-16]' --timeout 30s && wl cap set 150kW || exit 2
kill -CONT "$PID_hung"; sleep 8
after=$(rate); echo "$before datagrams a second before, and $after after; the settings are $(sum) W"; wl status; top -bn2 -d1 | tail -12
((after < 3 * before + 500))
