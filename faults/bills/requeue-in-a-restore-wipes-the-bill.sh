#!/bin/bash
# A job runs for 30 s, with lists and accounting's dates. The roots are backed up and stopped, and while they are down the job is requeued and held.
# They are restored with every jobs.db. The next list dates its end, and so does accounting, going on from the roots' bookmark.
# Right (api.md, "a gap since the last list"): it pays for the time in which it ran, once accounting has dated the rest.
# Wrong: after a recovery no last list is known, so its whole life is put in doubt. All its measured energy from before the bookmark is gone for good.
# CONTROL=1 only restarts the roots.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sS --fail-with-body --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/$1" "${@:2}" || unfit "$1 failed"; }
ms() { date +%s%3N; }
iso() { date -u -d "@${1%???}.${1: -3}" +%FT%T.%3NZ; }
reconcile() { # LIST [MORE-OF-THE-RUN]
	local now from; now=$(ms) from=$(call accounting | jq -r ".bookmark // empty")
	call jobs/reconcile -d "{\"as_of\": $(call jobs | jq .revision), $1}" >/dev/null
	call jobs/dates -d "{\"from\": \"$(iso "${from:-$began}")\", \"until\": \"$(iso "$now")\", \"bookmark\": \"$now\",
		\"runs\": [{\"id\": \"1\", \"nodes\": \"n01\", \"started\": \"$(iso "$began")\", \"suspended\": []${2:-}}]}" >/dev/null
}
show() { call runs | jq -c '.runs[] | {started, ended, energy_j, measured_s, gap_s}'; }
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor"
began=$(ms); wl job start 1 n01 >/dev/null || unfit "no job"
for _ in 1 2 3; do sleep 10; reconcile '"jobs": [{"id": "1", "nodes": "n01"}]'; done
wl backup "$D/b" >/dev/null || unfit "no backup"; echo "before:"; show
call runs | jq -e ".runs[0].gap_s < 2" >/dev/null || unfit "the host is starved"
for n in 1 2 3; do stop root$n; done
sleep 3; ended=$(ms); sleep 2
if [ -n "${CONTROL:-}" ]; then for n in 1 2 3; do root $n; done; else restore_all TERM 2>/dev/null; fi
sleep 4; reconcile "\"jobs\": [], \"ended\": [{\"id\": \"1\", \"ago_ms\": $(($(ms) - ended)), \"held\": true}]" ", \"ended\": \"$(iso "$ended")\""
sleep 10; owed=$(((ended - began) * 5 / 2)); echo "after, where it drew $owed J:"; show
call runs | jq -e "(.runs | map(.energy_j) | add // 0) > $owed - 4 * 2500"
