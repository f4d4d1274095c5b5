#!/bin/bash
# Three jobs have ended. A search's first page gives the last of them, and a date then moves that job's end before the others'.
# Right (J11): the other pages give the other two. Wrong: they give the first again. CONTROL=1 sends no date.
source "$(dirname "$0")/../lib/lib.sh"
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.$(leader):7400/v1/$1" "${@:2}" || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; began=$(now); for job in 1 2 3; do wl job start $job "n0$job" --no-wait || exit 2; done
sleep 3; early=$(now); sleep 3; for job in 1 2 3; do wl job end $job --no-wait || exit 2; done; sleep 4
next=$(call 'runs?limit=1' | jq -er .next) || exit 2
dates=$(jq -n --arg from "$began" --arg until "$(now)" --arg ended "$early" '{$from, $until, runs: [{id: "3", nodes: "n03", started: $from, $ended}]}')
[ -n "${CONTROL:-}" ] || call jobs/dates -d "$dates"
sleep 4; call runs -G --data-urlencode "after=$next" | jq -e '[.runs[].id] | debug == ["2", "1"]'
