#!/bin/bash
# A job runs for 30 s, with lists and accounting's dates. The roots are backed up and stopped, and while they are down the job is suspended for 5 s and resumed.
# They are restored with every jobs.db. The next list gives its total, and accounting dates the suspension, going on from the roots' bookmark.
# Right (bills.md, "billed in full if a reconciliation says that it ran on"): it pays for the time in which it ran, with no gap to speak of.
# Wrong: the first list after a recovery puts the job's whole life in doubt, not just the time since the last one. Accounting never comes back
# to what lies before its bookmark, so all the energy from before the backup, which had been measured and shown, is gone for good.
# CONTROL=1 only restarts the roots.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sS --fail-with-body --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/$1" "${@:2}" || unfit "$1 failed"; }
ms() { date +%s%3N; }
iso() { date -u -d "@${1%???}.${1: -3}" +%FT%T.%3NZ; }
reconcile() { # JOBS [MORE-OF-THE-RUN]
	local now from ran='' suspended=''; now=$(ms) from=$(call accounting | jq -r ".bookmark // empty"); from=${from:-$began}
	[ -z "$resumed" ] || ran=", \"ran\": [{\"id\": \"1\", \"age_ms\": $((now - began)), \"ms\": $((now - began - resumed + paused)), \"switched_ago_ms\": $((now - resumed))}]"
	((${resumed:-0} < from)) || suspended="{\"from\": \"$(iso "$paused")\", \"until\": \"$(iso "$resumed")\"}"
	call jobs/reconcile -d "{\"as_of\": $(call jobs | jq .revision), \"jobs\": $1$ran}" >/dev/null
	call jobs/dates -d "{\"from\": \"$(iso "$from")\", \"until\": \"$(iso "$now")\", \"bookmark\": \"$now\",
		\"runs\": [{\"id\": \"1\", \"nodes\": \"n01\", \"started\": \"$(iso "$began")\", \"suspended\": [$suspended]${2:-}}]}" >/dev/null
}
show() { call runs | jq -c '.runs[] | {started, ended, energy_j, measured_s, gap_s}'; }
job='[{"id": "1", "nodes": "n01"}]' resumed=''
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor"
began=$(ms); wl job start 1 n01 >/dev/null || unfit "no job"
for _ in 1 2 3; do sleep 10; reconcile "$job"; done
wl backup "$D/b" >/dev/null || unfit "no backup"; echo "before:"; show
call runs | jq -e ".runs[0].gap_s < 2" >/dev/null || unfit "the host is starved"
for n in 1 2 3; do stop root$n; done
sleep 1; paused=$(ms); sleep 5; resumed=$(ms)
if [ -n "${CONTROL:-}" ]; then for n in 1 2 3; do root $n; done; else restore_all TERM 2>/dev/null; fi
for _ in 1 2 3; do sleep 4; reconcile "$job"; done
ended=$(ms); wl job end 1 --no-wait >/dev/null || unfit "no end"; reconcile '[]' ", \"ended\": \"$(iso "$ended")\""
sleep 8; owed=$(((ended - began - resumed + paused) * 5 / 2)); echo "after, where it drew $owed J:"; show
call runs | jq -e "(.runs | map(.energy_j) | add) > $owed - 4 * 2500"
