#!/bin/bash
# A job on n01 is requeued onto n[02-05], and the notices of its end and its start are lost. It is suspended before the next list.
# Right (Q13): the list and the dates both name the new nodes, so the second run is on those. Wrong: it is on n01, and pays for what n01 drew.
# CONTROL=1 announces the end.
source "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS --fail-with-body --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/$1" "${@:2}" || exit 2; }
ms() { date +%s%3N; }
iso() { date -u -d "@${1%???}.${1: -3}" +%FT%T.%3NZ; }
list() { call jobs/reconcile -d "{\"as_of\": $(call jobs | jq .revision), \"jobs\": []$1}"; }
up; list ''
a=$(ms); wl job start 1 n01 --no-wait || exit 2; sleep 2; sleep 2; [ -z "${CONTROL:-}" ] || wl job end 1 --no-wait; b=$(ms); sleep 6
c=$(ms); sleep 6; d=$(ms); sleep 4; e=$(ms)
list ", \"held\": [{\"id\": \"1\", \"nodes\": \"n[02-05]\"}], \"ended\": [{\"id\": \"1\", \"ago_ms\": $((e - b))}],
  \"ran\": [{\"id\": \"1\", \"age_ms\": $((e - c)), \"ms\": $((d - c)), \"switched_ago_ms\": $((e - d))}]"
call jobs/dates -d "$(jq -n --arg a "$(iso "$a")" --arg b "$(iso "$b")" --arg c "$(iso "$c")" --arg d "$(iso "$d")" --arg e "$(iso "$e")" \
  '{from: $a, until: $e, runs: [{id: "1", nodes: "n01", started: $a, ended: $b}, {id: "1", nodes: "n[02-05]", started: $c, suspended: [{from: $d, until: $e}]}]}')"
sleep 6; call runs | jq -e '[.runs[] | {members, started, ended, energy_j, gap_s} | debug | .members] == ["n[02-05]", "n01"]'
