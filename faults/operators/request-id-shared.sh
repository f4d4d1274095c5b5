#!/bin/bash
# Two callers add different limits, with different request ids. Each gives a time with the offset +24:00, which the API reads but cannot write again, so both ids hash to the same.
# The second gets 200 with the first's revision, which is "enforced"; its limit of 100kW was never made.
# Right: the second limit is made, or the time is refused. CONTROL=1 uses +23:00.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl token create ana --role operator >"$D/ana" 2>/dev/null
until=$(date -u -d '+3 days' +%FT%T)$([ -n "$CONTROL" ] && echo +23:00 || echo +24:00)
add() { curl -sS -m 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$1")" "https://$NET.1:7400/v1/limits/add" -d "{\"request_id\":\"$2\",\"name\":\"$2\",\"limit_w\":$3,\"until\":\"$until\"}"; }
add "$D/c/admin.token" heat 180000; add "$D/ana" utility 100000 | tee "$D/said"; sleep 6
wl limit list; echo "settings of $(sum) W"
grep -q '"invalid"' "$D/said" || wl limit list | grep -q utility
