#!/bin/bash
# A backup is taken, the next change lowers the cap to 100kW, and all disks are lost. After `restore --new-tokens --cap 200kW`
# the lowering is gone, and /v1/revisions/N calls it "enforced": the restore gave its own entry for the token that same revision.
# Right: "lost", as without --new-tokens (CONTROL=1).
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS -m 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$(wl root list | awk '$3 == "leader" { print $2 }')$1"; }
up; sleep 4
wl backup "$D/backup"
R=$(wl cap set 100kW | awk '/^saved/ { print $4 }')
for n in 1 2 3; do stop root$n; rm -rf "$D/data-$n"; done
[ -z "${CONTROL:-}" ] && flag=--new-tokens
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/backup" --id $n --data "$D/data-$n" --cap 200kW $flag; done
confirm
for i in $(seq 30); do [ "$(sum)" -gt 150000 ] && break; sleep 1; done
try history
answer=$(call "/v1/revisions/$R")
echo "settings: $(sum) W; the lowering to 100kW: $answer"
grep -q '"lost":true' <<<"$answer"
