#!/bin/bash
# A client writes its deadline and its time of sending with ".0", as a float prints, and as api.md allows for a whole number. Its raise arrives 5 s after that deadline, and after a lowering.
# Right: the raise is refused, as late or as invalid. CONTROL=1 has no ".0".
# Wrong: both headers are ignored without a word, and the raise undoes the lowering.
. "$(dirname "$0")/../lib/lib.sh"
up; [ "$CONTROL" ] || point=.0
sent=$(($(date +%s%3N) - 15000)); try cap set 100kW
curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -H "Wattlease-Sent-Ms: $sent$point" -H "Wattlease-Deadline-Ms: $((sent + 10000))$point" \
  "https://$NET.1:7400/v1/cap" -d '{"cap_w": 190000}' || exit 2
wl status --json | jq -e '.cap_w == 100000'
