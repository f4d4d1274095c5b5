#!/bin/bash
# Root 1 leads, the other two crash, and root 1 writes a few requests that are never saved before it crashes too.
# Roots 2 and 3 come back and save a lowering to 100kW, at a revision that root 1's disk has used for something else.
# Their disks are then lost, and root 1 goes on with --accept-loss --cap 200kW. The lowering is gone, and
# /v1/revisions/N calls it "enforced", while the nodes have 160kW.
# Right: "lost" (or at least never "enforced"). CONTROL=1 sends no requests to the lone leader.
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS -m "${T:-5}" --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$1$2" "${@:3}"; }
addr() { wl root list | awk -v n="$1" '$1 == n { print $2 }'; }
crash() { local n v; for n; do v=PID_root$n; kill -9 "${!v}"; wait "${!v}" 2>/dev/null; done; }
up
L=$(leader) A=$(addr "$L"); others=$(echo 1 2 3 | tr -d "$L")
crash $others
if [ -z "${CONTROL:-}" ]; then # a scheduler's notices, in the 0.4 s before the leader resigns
  curl -s -m 1 -Z --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -d '{"id": "7"}' $(yes "https://$A/v1/jobs/end" | head -40) >/dev/null 2>&1
fi
crash "$L"
for n in $others; do root $n --without "$L"; done
R=$(wl cap set 100kW --timeout 20s | awk '/^saved/ { print $4 }')
crash $others
for n in $others; do rm -rf "$D/data-$n"; root $n; done
root "$L" --accept-loss --cap 200kW
confirm
for i in $(seq 30); do [ "$(sum)" -gt 150000 ] && break; sleep 1; done
try history
answer=$(call "$(addr "$(leader)")" "/v1/revisions/$R")
echo "settings: $(sum) W; the lowering to 100kW: $answer"
[ -n "$R" ] && grep -q '"enforced":false' <<<"$answer"
