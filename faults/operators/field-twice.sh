#!/bin/bash
# A body that names cap_w twice, as a careless template makes, is saved with the last value; so is one with "CAP_W" beside "cap_w", although an unknown field is an error (A6).
# It is the API's form of a repeated flag. Right: 400. CONTROL=1 names it once.
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS -m 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$A/v1/cap" -d "$1"; }
up; A=$(wl root list | awk '$3 == "leader" { print $2 }') bad=0
bodies=('{"cap_w":150000,"cap_w":190000}' '{"cap_w":150000,"CAP_W":190000}'); [ -z "${CONTROL:-}" ] || bodies=('{"cap_w":150000}')
for body in "${bodies[@]}"; do wl cap set 160kW >/dev/null; echo "$body"; call "$body"; wl cap | grep '^cap.*190kW' && bad=1; done
exit $bad
