#!/bin/bash
# Needs root. 60% of the agents' datagrams are lost while 64 jobs end. No process fails. A job's last tally is sent three times and never
# acknowledged, so some jobs lose their last seconds for good, with a gap that has none of the causes that docs/past.md lists.
# Right: loss costs only time, so no job has a gap once it is over. CONTROL=1 loses nothing.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; source "$(dirname "$0")/../lib/lib.sh"
up
for n in $(seq -w 64); do wl job start "$n" "n$n" --account "a$n" --no-wait >/dev/null; done; sleep 8
[ -n "$CONTROL" ] || nft "add table t; add chain t in { type filter hook input priority 0; }; add rule t in ip saddr $NET.20 numgen random mod 100 < 60 drop"
for n in $(seq -w 64); do wl job end "$n" --no-wait >/dev/null; sleep 0.05; done; sleep 14
[ -n "$CONTROL" ] || nft delete table t
sleep 8
wl usage --json | python3 -c '
import json, sys
gaps = sorted(r["gap_node_s"] for r in json.load(sys.stdin)["rows"] if r["gap_node_s"] > 0.2)
print(len(gaps), "of 64 jobs have gaps:", gaps)
sys.exit(bool(gaps))'
