#!/bin/bash
# The roots' clocks were an hour fast when the cluster was created, and have been put right. Its backup is restored, and half a minute later restored again
# (as after a restore of the wrong file, or with the wrong --cap). Both take the backup's epoch plus one, so they have the same epoch and the same revisions.
# Right (O5, S3): the second recovery ends, the nodes get their watts, and the first one's lost lowering is called lost. CONTROL=1: the clocks were always right.
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do bg root$n python3 "$(dirname "$0")/../lib/skew.py" "$([ -n "$CONTROL" ] && echo 0 || echo 3600)" "$WL" root --id $n --data "$D/data-$n" --create $(first_cap); done
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 3; wl backup "$D/b" --timeout 20s >/dev/null || exit 2
restore() { for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done; for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap "$1"; done; confirm; }
restore 190kW; lost=$(wl cap set 180kW --wait 30s | awk '/^saved/ { print $4 }'); [ -n "$lost" ] || exit 2; sleep 2; echo "after the first restore: $(sum) W"
restore 120kW; for _ in $(seq 8); do sleep 4; echo -n "$(sum) "; done; s=$(sum); echo "W in the 32 s after the second"; wl status | grep -E '^(cap|draw|nodes|revision|warning)' | cut -c1-160
answer=$(curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$(wl root list | awk '$3 == "leader" { print $2 }')/v1/revisions/$lost"); echo "the lost revision $lost: $answer"
((s > 110000 && s <= 120000)) && grep -q '"lost":true' <<<"$answer"
