#!/bin/bash
# A backup is restored while the nodes have 198kW, and `confirm --cap 100kW` names today's cap. It says "enforced" and exits 0 while
# the devices are still set to more. Right: it waits for that cap, as `cap set` does. CONTROL=1 names the cap with `cap set`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; (($(sum) > 150000)) && wl backup "$D/b" >/dev/null || exit 2
for n in 1 2 3; do stop "root$n"; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n"; done
wl token whoami --timeout 30s >/dev/null || exit 2
if [ -z "$CONTROL" ]; then wl confirm --yes --cap 100kW --feed 200kW; else wl cap set 100kW; fi | tee "$D/said"
has=$(sum); echo "the settings come to $has W"; wl cap | tee "$D/cap"
grep -q '^saved' "$D/said" || exit 2
! grep -q '^enforced' "$D/said" || { ((has <= 100000)) && ! grep -q "NOT in force" "$D/cap"; }
