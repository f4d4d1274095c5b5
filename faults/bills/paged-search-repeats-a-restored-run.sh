#!/bin/bash
# Job 1 has ended. Job 2 runs during a backup, and job 3 starts after it. Job 4 is suspended after it, and resumed. The roots are restored with every jobs.db,
# and a list and dates say that those three run on. A search's first page gives them. They then end, and the client reads the other pages.
# Right (bills.md, "a corrected run keeps its place"): the pages have each run once.
# Wrong: a run that a kept record had called ended comes again, with its energy. While it runs it is listed first, and afterwards by that first record.
# CONTROL=1 only restarts the roots.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sS --fail-with-body --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/$1" "${@:2}" || unfit "$1 failed"; }
ms() { date +%s%3N; }
iso() { date -u -d "@${1%???}.${1: -3}" +%FT%T.%3NZ; }
list() { call jobs/reconcile -d "{\"as_of\": $(call jobs | jq .revision), $1}" >/dev/null; }
job() { echo "{\"id\": \"$1\", \"nodes\": \"n0$1\"${2:+, \"started\": \"$(iso "$2")\"}${3:-}}"; }
ran() { local now; now=$(ms); echo "\"ran\": [{\"id\": \"4\", \"age_ms\": $((now - began)), \"ms\": $1, \"switched_ago_ms\": $((now - $2))}]"; }
reconcile() { # [MORE-OF-THE-LIST]
	list "\"jobs\": [$(job 2), $(job 3), $(job 4)], $(ran $(($(ms) - resumed + paused - began)) "$resumed")${1:-}"
	call jobs/dates -d "{\"from\": \"$(iso "$began")\", \"until\": \"$(iso "$(ms)")\", \"runs\": [$(job 2 "$began"), $(job 3 "$later"),
		$(job 4 "$began" ", \"suspended\": [{\"from\": \"$(iso "$paused")\", \"until\": \"$(iso "$resumed")\"}]")]}" >/dev/null
}
up; wl job start 1 n01 --no-wait >/dev/null || unfit "no job"; sleep 1; wl job end 1 --no-wait >/dev/null
began=$(ms); list "\"jobs\": [$(job 2), $(job 4)]"; sleep 2; wl backup "$D/b" >/dev/null || unfit "no backup"
later=$(ms); wl job start 3 n03 --no-wait >/dev/null || unfit "no job"; sleep 2
paused=$(ms); sleep 1; list "\"jobs\": [$(job 2), $(job 3)], \"held\": [$(job 4)], $(ran $((paused - began)) "$paused")"; sleep 3
resumed=$(ms); sleep 1; reconcile; sleep 4
if [ -n "${CONTROL:-}" ]; then for n in 1 2 3; do stop root$n; done; for n in 1 2 3; do root $n; done; else restore_all TERM; fi
sleep 4; reconcile ", \"started\": [{\"id\": \"3\", \"ago_ms\": $(($(ms) - later))}]"; sleep 4; reconcile; sleep 4
call 'runs?limit=3' >"$D/page1"; next=$(jq -er .next "$D/page1") || unfit "no second page"
for id in 2 3 4; do wl job end $id --no-wait >/dev/null || unfit "no end"; done; sleep 5
call runs -G --data-urlencode "after=$next" >"$D/page2"
jq -se '[.[].runs[] | {id, started, running, energy_j} | debug | {id, started}] | length == (unique | length)' "$D/page1" "$D/page2"
