#!/bin/bash
# A long job runs through eleven named limits, one after another, as the utility's events with their own numbers would be. The cap never holds it back.
# Right: `job show` and `why` blame limits, named or not. 57e97dd: the time under the ninth and later ones, about 24 s, is "by the cap". CONTROL=1 has eight.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; wl job start long 'n[01-64]' >/dev/null; most=11; [ "$CONTROL" ] && most=8
for i in $(seq $most); do wl limit add "dr-$i" $((130 - i))kW >/dev/null; [ "$i" = 1 ] || wl limit remove "dr-$((i - 1))" >/dev/null; sleep 8; done
wl job end long; try why long
wl job show long --json | python3 -c 'import json, sys
holds = json.load(sys.stdin)["throttled_by"]
cap, limits = (sum(h["seconds"] for h in holds if h["code"] == code) for code in ("cap", "limit"))
print(cap, "s by the cap and", limits, "s by limits"); sys.exit(cap > 6 or limits < int(sys.argv[1]))' $((8 * most - 12))
