#!/bin/bash
# A job that the backup has on n01 is requeued. It starts again on n[02-03], with a notice, and is suspended for a while. Lists tell of all that.
# The roots are stopped and restored with every jobs.db, while it runs on. The next list is as `slurm reconcile` makes it.
# Right (bills.md: "no energy is counted twice"): its records do not overlap, and those since the requeue are on n[02-03].
# Wrong: beside the kept records of the rerun, it gets another for the same time on n01, with energy that n01 drew for nobody.
# CONTROL=1 only restarts the roots. With DATES=1 accounting dates the runs too, which mends it; so it takes a site whose slurmdbd is missing or down.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sS --fail-with-body --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/$1" "${@:2}" || unfit "$1 failed"; }
ms() { date +%s%3N; }
iso() { date -u -d "@${1%???}.${1: -3}" +%FT%T.%3NZ; }
list() { call jobs/reconcile -d "{\"as_of\": $(call jobs | jq .revision), $1}" >/dev/null; }
ran() { local now; now=$(ms); echo "\"ran\": [{\"id\": \"1\", \"age_ms\": $((now - again)), \"ms\": $1, \"switched_ago_ms\": $((now - $2))}]"; }
dates() { # [MORE-OF-THE-RERUN]
	[ -z "${DATES:-}" ] || call jobs/dates -d "{\"from\": \"$(iso "$saved")\", \"until\": \"$(iso "$(ms)")\", \"runs\": [
		{\"id\": \"1\", \"nodes\": \"n01\", \"started\": \"$(iso "$began")\", \"ended\": \"$(iso "$requeued")\"},
		{\"id\": \"1\", \"nodes\": \"n[02-03]\", \"started\": \"$(iso "$again")\", \"suspended\": [{\"from\": \"$(iso "$paused")\", \"until\": \"$(iso "$resumed")\"}]${1:-}}]}" >/dev/null
}
rerun='[{"id": "1", "nodes": "n[02-03]"}]'
up; wl floor set 'n[01-03]' 2.6kW >/dev/null || unfit "no floors"
began=$(ms); wl job start 1 n01 --no-wait >/dev/null || unfit "no job"; sleep 2; list '"jobs": [{"id": "1", "nodes": "n01"}]'
saved=$(ms); wl backup "$D/b" >/dev/null || unfit "no backup"; sleep 2
requeued=$(ms); wl job end 1 --no-wait >/dev/null || unfit "no end"; sleep 4
again=$(ms); wl job start 1 'n[02-03]' --no-wait >/dev/null || unfit "no rerun"; sleep 3; list "\"jobs\": $rerun"; sleep 3
paused=$(ms); sleep 3; list "\"jobs\": [], \"held\": $rerun, $(ran $((paused - again)) "$paused")"; sleep 3
resumed=$(ms); sleep 3; list "\"jobs\": $rerun, $(ran $(($(ms) - resumed + paused - again)) "$resumed")"; dates; sleep 8
if [ -n "${CONTROL:-}" ]; then for n in 1 2 3; do stop root$n; done; for n in 1 2 3; do root $n; done; over=''; sleep 4
else restore_all TERM; sleep 4; over="\"ended\": [{\"id\": \"1\", \"ago_ms\": $(($(ms) - requeued))}], "; fi
list "\"jobs\": $rerun, $over$(ran $(($(ms) - resumed + paused - again)) "$resumed")"; dates; sleep 3
ended=$(ms); wl job end 1 --no-wait >/dev/null || unfit "no end"; dates ", \"ended\": \"$(iso "$ended")\""; sleep 8
echo "it ran on n01 for $((requeued - began)) ms, and on n[02-03] from $(iso "$again") for $((ended - resumed + paused - again)) ms"
call runs | jq -e '[.runs[] | {members, started, ended, energy_j, gap_s} | debug] | sort_by(.started) | (.[1:] | all(.members == "n[02-03]"))'
