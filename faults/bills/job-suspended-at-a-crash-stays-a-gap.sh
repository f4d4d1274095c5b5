#!/bin/bash
# A job is suspended just as the roots stop. They are restored with their jobs.db. Lists and accounting date the suspension, and later its resumption and end.
# Right (Q13, O4): the job pays for its 13 s, with no gap to speak of. Wrong: all since the last list is a gap, which is longer than the run.
# CONTROL=1 suspends it 3 s later.
source "$(dirname "$0")/../lib/lib.sh"
source "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sS --fail-with-body --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/$1" "${@:2}" || exit 2; }
ms() { date +%s%3N; }
iso() { date -u -d "@${1%???}.${1: -3}" +%FT%T.%3NZ; }
list() { call jobs/reconcile -d "{\"as_of\": $(call jobs | jq .revision), $1}"; }
dates() { # SUSPENDED-UNTIL [MORE]
  call jobs/dates -d "{\"from\": \"$(iso "$a")\", \"until\": \"$(iso "$(ms)")\", \"runs\": [{\"id\": \"1\", \"nodes\": \"n01\", \"started\": \"$(iso "$a")\",
    \"suspended\": [{\"from\": \"$(iso "$d")\", \"until\": \"$(iso "$1")\"}]${2:-}}]}"
}
job='[{"id": "1", "nodes": "n01"}]'
up; a=$(ms); wl job start 1 n01 || exit 2; sleep 2; list "\"jobs\": $job"; sleep 1; wl backup "$D/b" || exit 2; sleep 7
for n in 1 2 3; do stop root$n; done; [ -z "${CONTROL:-}" ] || sleep 3
d=$(ms); sleep 2; restore_all TERM 2>/dev/null; sleep 4; e=$(ms)
list "\"jobs\": [], \"held\": $job, \"ran\": [{\"id\": \"1\", \"age_ms\": $((e - a)), \"ms\": $((d - a)), \"switched_ago_ms\": $((e - d))}]"; dates "$e"
sleep 2; r=$(ms); sleep 1; e=$(ms)
list "\"jobs\": $job, \"ran\": [{\"id\": \"1\", \"age_ms\": $((e - a)), \"ms\": $((d - a + e - r)), \"switched_ago_ms\": $((e - r))}]"
sleep 2; wl job end 1 --no-wait || exit 2; dates "$r" ", \"ended\": \"$(iso "$(ms)")\""
sleep 8; call runs | jq -e '[.runs[] | {started, ended, energy_j, gap_s, end_guessed} | debug] | (map(.energy_j) | add) > 28000 and (map(.gap_s) | add) < 4'
