#!/bin/bash
# 64 jobs run under a cap that holds nobody back. One follower is down while a named limit throttles them for 40 s. It returns, and the jobs end.
# That root blames the cap for most of what it missed. Its records rank with the others', so for some jobs they replace the true ones.
# Right: every record blames the limit, and the cap for 12 s at most. 541ef50: some say 27 s by the cap and 13 s by the limit. CONTROL=1 stops no root.
. "$(dirname "$0")/../lib/lib.sh"
CAP=198kW; up --device inband; for j in $(seq -w 64); do wl job start $j n$j >/dev/null; done; sleep 3
away=$(($(leader) % 3 + 1)); [ "$CONTROL" ] || stop root$away
wl limit add utility 100kW >/dev/null; sleep 40; wl limit remove utility >/dev/null; sleep 7
[ "$CONTROL" ] || root $away; sleep 9
for j in $(seq -w 64); do wl job end $j >/dev/null; done; sleep 14
for j in $(seq -w 64); do wl job show $j --json; done | python3 -c '
import json, sys
blamed = [{h["code"]: h["seconds"] for h in j["throttled_by"]} for j in map(json.loads, sys.stdin)]
right = [b for b in blamed if b.get("cap", 0) <= 12 and b.get("limit", 0) >= 40 - 12]
print(len(right), "of 64 records blame the limit; the least:", min(blamed, key=lambda b: b.get("limit", 0))); sys.exit(len(right) != 64)'
