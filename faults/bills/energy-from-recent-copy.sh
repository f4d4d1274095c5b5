#!/bin/bash
# The leader's file of energy counters is copied with its data directory, and put back 5 s later while the root is stopped.
# Right: its counter goes on, or starts from 0. One that comes back a little lower is counted in full again by Prometheus. 541ef50 has no such file.
. "$(dirname "$0")/../lib/lib.sh"
up; sleep 8; n=$(leader)
joules() { curl -sS --noproxy '*' --retry 10 --retry-all-errors --retry-delay 1 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.$n:7400/metrics" | awk '$1 == "wattlease_energy_joules_total" { printf "%d\n", $2 }'; }
cp -a "$D/data-$n/energy" "$D/energy"; sleep 5; before=$(joules); stop "root$n"; sleep 2
[ "$CONTROL" ] || cp -a "$D/energy" "$D/data-$n"
root "$n"; sleep 2; after=$(joules); echo "before $before J, after $after J"
((before > 0)) && [ "$after" ] || exit 2
((after >= before || after < before / 10))
