#!/bin/bash
# Needs root. The nodes of eight jobs are cut off, and the jobs end. The nodes come back from 29 to 33 s later. A root takes a job's tallies for up
# to 33 s, but trims none that runs over 30 s past the end, so those jobs are billed, and called throttled, for all that time, with no gap.
# Right: no job is measured or throttled for longer than it ran; a late end may leave a gap. CONTROL=1 brings them back 20 s sooner.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
eight() { printf 'n[%02d-%02d]' $(($1 * 8 - 7)) $(($1 * 8)); }
CAP=130kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
for i in {1..8}; do bg agent$i "$WL" node --name "$(eight $i)" --listen "$NET.2$i:0" --demand 2.5kW; done; sleep 3
nft 'add table t; add set t s { type ipv4_addr; }; add chain t in { type filter hook input priority 0; }; add rule t in ip saddr @s drop; add rule t in ip daddr @s drop'
for i in {1..8}; do wl job start $i "$(eight $i)" --account "a$i" >/dev/null; done; sleep 2
for i in {1..8}; do nft add element t s "{ $NET.2$i }"; done; sleep 8
for i in {1..8}; do wl job end $i --no-wait >/dev/null; done; sleep $((${CONTROL:+-20} + 29))
for i in {1..8}; do nft delete element t s "{ $NET.2$i }"; sleep 0.5; done; sleep 10
wl usage --csv | sort | awk -F, '{ print } /^a[1-8],/ && ($5 > 1.02 * $3 || $4 > 1.02 * 2500 * $3) { bad = 1 } END { exit bad }'
