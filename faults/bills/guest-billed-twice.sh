#!/bin/bash
# Job a runs on 8 nodes that draw 20kW in all. Job b shares them for 8 s, and then ends. One follower is away from just before b's start until 2 s after
# its end: FAULT=pause (SIGSTOP), or cut (from the other roots only; needs root). a is then billed for b's time as well, with no gap, and b is billed too.
# Right (past.md: "no energy is counted twice"): the two bills add up to what the nodes drew during a. CONTROL=1 leaves the follower alone.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
. "$(dirname "$0")/../lib/lib.sh"; ip link set lo up; up
f=$(($(leader) % 3 + 1)); pid=PID_root$f
away() { if [ "${FAULT:-cut}" = pause ]; then kill -STOP "${!pid}"; else
	nft "add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip daddr $NET.$f tcp dport 7400 drop; add rule ip t in ip saddr $NET.$f meta l4proto tcp drop"; fi; }
back() { kill -CONT "${!pid}"; nft flush ruleset; }
wl job start a 'n[01-08]' >/dev/null || exit 2; sleep 4
[ -n "${CONTROL:-}" ] || away
sleep 1; wl job start b 'n[01-08]' >/dev/null || exit 2; sleep 8; wl job end b >/dev/null || exit 2; sleep 2
back; sleep 8; wl job end a >/dev/null || exit 2; sleep 10
{ wl job show a --json; wl job show b --json; } | python3 -c '
import json, sys
a, b = map(json.loads, sys.stdin); drawn = (a["measured_s"] + a["gap_s"]) * 20000
for j in a, b: print(j["id"], "is billed", j["energy_j"], "J for", j["measured_s"], "s, with a gap of", j["gap_s"], "s")
print("the nodes drew", round(drawn), "J"); sys.exit(a["energy_j"] + b["energy_j"] > 1.02 * drawn)'
