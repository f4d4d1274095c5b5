#!/bin/bash
# A root is added and removed, and another gets its number. Then the first two requests are sent again, as by a script that is rerun.
# Right: each gets its first answer, and changes nothing.
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/roots/$1" -d "$2"; }
add() { call add "{\"address\": \"$NET.4\", \"request_id\": \"add\"}"; }
remove() { call remove '{"id": 4, "request_id": "remove"}'; }
addresses() { wl status --json | python3 -c 'import json, sys; print([(r["address"], r.get("change")) for r in json.load(sys.stdin)["roots"]])'; }
roots; sleep 1
added=$(add) removed=$(remove)
wl root add "$NET.5" && root 4 && sleep 2 && wl root add "$NET.5" | grep 'root 4 votes' || exit 2
before=$(addresses) again="$(remove) $(add)"; sleep 1
echo "first: $added $removed"; echo "again: $again"; echo "$before"; addresses
[[ $again == "$removed $added" && $(addresses) == "$before" ]]
