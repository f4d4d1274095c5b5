#!/bin/bash
# The first circuit (WHAT=limit: the first named limit) is added after the backup, and enforced. The backup is restored with
# today's cap. No confirmation is asked, nothing warns, and the rack is leased far past its breaker.
# Right: nodes stay at their floors until an operator has confirmed. CONTROL=1: the backup has another circuit, or an earlier limit.
. "$(dirname "$0")/../lib/lib.sh"
rack() { wl device show "$1" --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
CAP=190kW; up
if [ "$WHAT" = limit ]; then first=(limit add earlier 185kW) then=(limit add utility 100kW) nodes=$NODES most=100000
else first=(circuit add rack2 'n[33-64]' 99kW) then=(circuit add rack1 'n[01-32]' 50kW) nodes='n[01-32]' most=50000; fi
[ -n "$CONTROL" ] && wl "${first[@]}" >/dev/null; wl backup "$D/b" >/dev/null; try "${then[@]}"
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done
wl token confirm; wl "$([ "$WHAT" = limit ] && echo circuit || echo limit)" confirm; sleep 25
wl status | grep -E '^(cap|warning)'; s=$(rack "$nodes"); echo "$nodes: settings of $s W, where $most W was enforced"; ((s <= most))
