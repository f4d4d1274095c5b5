#!/bin/bash
# Needs root. Grants stop reaching the nodes, whose reports still arrive (a firewall rule, or a link that fails one way). All leases
# run out and every node is at its floor, for as long as that lasts. `status` has no warning and says that none is throttled and that
# the settings are as granted; `why` says that nothing limits them; the history has no `fall`.
# Right: the nodes are shown as silent, or at their floors for want of a lease. CONTROL=1 drops nothing.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; CAP=198.4kW; source "$(dirname "$0")/../lib/lib.sh"
up; bg second "$WL" manager --id 2 --listen "$NET.11:0"
wl job start 4711 'n[01-64]' >/dev/null; sleep 3
[ -n "$CONTROL" ] || nft "add table t; add chain t in { type filter hook input priority 0; }; add rule t in ip daddr $NET.20 drop"
sleep 15
try status; try why 4711; try node list n01; try history --limit 2
wl status --json | python3 -c '
import json, sys
s, real = json.load(sys.stdin), int(sys.argv[1])
print("status: setting_w", s["setting_w"], "throttled", s["throttled"], "warnings", [w["code"] for w in s["warnings"]], "; the devices are set to", real, "W")
sys.exit(s["setting_w"] > 1.2 * real and not s["warnings"])' "$(sum)"
