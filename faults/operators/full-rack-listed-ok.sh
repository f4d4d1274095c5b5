#!/bin/bash
# Rack `rack` is full: its nodes want 3.1kW and get under 2kW, while the cap has room to spare. It lies in a row that spans
# two enclaves and has room. The rest of its enclave lies in a tighter row. Several limits of the rack are tried in turn.
# 541ef50: under some, `circuit list` says "ok" for the rack for good, and `why` does not name it.
# Right: "binds: ... holds some nodes under their wants". With CONTROL=1 there are no rows.
NODES='n[001-192]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=590kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg busy "$WL" node --name 'n[001-128]' --listen "$NET.20:0"; bg calm "$WL" node --name 'n[129-192]' --listen "$NET.21:0" --demand 1.8kW; sleep 3
[ -n "$CONTROL" ] || { wl circuit add rowA 'n[001-096]' 150kW && wl circuit add rowB 'n[097-192]' 240kW; } >/dev/null || exit 2
wl circuit add rack 'n[097-128]' 56493W >/dev/null || exit 2
state() { wl circuit list rack | awk '$1 == "rack" { print $6 }'; }
for limit in $(seq 56493 311 62000); do
  wl circuit set rack ${limit}W >/dev/null; [ -n "$CONTROL" ] || wl circuit set rowA $((limit * 3 - 20000))W >/dev/null; sleep 2
  [ "$(state)" = binds ] && continue
  sleep 10; [ "$(state)" = binds ] && continue
  wl circuit list; wl why n097; wl status | grep -E '^(cap|draw|circuits)'; exit 1
done
