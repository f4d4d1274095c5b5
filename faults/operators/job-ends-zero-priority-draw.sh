#!/bin/bash
# A steady job draws 320 kW, while one-node jobs of the same priority end, about two a second. Nothing fails.
# Right: priority_draw_watts never falls under the steady job's draw, and priority_energy_joules_total grows by at least its energy, to 10%.
# Wrong: most scrapes say 0 W, and the counter gets about half of the steady job's energy alone. CONTROL=1 ends no job.
export NODES='n[001-168]' CAP=520kW
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start big 'n[001-128]' >/dev/null || exit 2
for i in {129..168}; do wl job start "j$i" "n$i" --no-wait >/dev/null || exit 2; done
sleep 4; at=$(leader)
metric() { curl -sS --cacert "$D/c/ca.pem" "https://$NET.$at:7400/metrics" -H "Authorization: Bearer $(cat "$D/c/admin.token")" |
  awk -v name="wattlease_priority_$1{priority=\"normal\"}" '$1 == name { printf "%d\n", $2 }'; }
first=$(metric energy_joules_total) began=$(date +%s%3N)
for i in {129..168}; do [ "$CONTROL" ] || wl job end "j$i" --no-wait >/dev/null; sleep 0.57; done &
ending=$!
low=0; for _ in {1..30}; do draw=$(metric draw_watts); printf '%s ' "$draw"; ((draw < 288000)) && ((low++)); sleep 0.7; done
wait $ending
counted=$(($(metric energy_joules_total) - first)) least=$((320 * ($(date +%s%3N) - began)))
[ "$(leader)" = "$at" ] || exit 2
echo; echo "$low of 30 scrapes are under the steady job's draw; that job alone drew $least J, and the counter grew by $counted J"
((low == 0 && counted > least * 9 / 10))
