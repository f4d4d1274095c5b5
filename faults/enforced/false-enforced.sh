#!/bin/bash
# 48 devices ignore their grants. Neither lowering ever holds: the draw stays above 140kW.
# Right: the first is not left standing as "enforced", in the history either, and the second is "replaced", exit 7. 541ef50: both "enforced", exit 0.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl device hold 'n[01-48]' 3.1kW >/dev/null; sleep 3
try cap set 130kW --wait 4s | tee "$D/first"
try cap set 125kW >"$D/said" & lowering=$!
sleep 3; wl status | grep -E '^(cap|draw)'; wl cap set 185kW >/dev/null; wait $lowering; cat "$D/said"; try history
grep -qF '[exit 5]' "$D/first" && grep -qF '[exit 7]' "$D/said"
