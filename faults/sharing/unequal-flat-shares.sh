#!/bin/bash
# 256 ideal nodes in 4 enclaves all want 3.1kW, steadily. Each of several caps stands for 4 s.
# 541ef50: under most caps some nodes stay a whole step (19 W, 1% of the range) from the others, for good.
# Right: "On a flat load throttled nodes get exactly equal shares"; 3 W are allowed for rounding. With CONTROL=1 the cap feeds all.
NODES='n[001-256]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=800kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 3; bad=0
for cap in $([ -n "$CONTROL" ] && echo 795 || echo 500 457 333 400 620 555); do
  wl cap set "${cap}kW" >/dev/null; sleep 4
  wl device show --json | python3 -c 'import collections, json, sys
n = collections.Counter(d["setting_w"] for d in json.load(sys.stdin)); print(sys.argv[1], "kW:", dict(sorted(n.items()))); sys.exit(max(n) - min(n) > 3)' "$cap" || bad=1
done
exit $bad
