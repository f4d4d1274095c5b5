#!/bin/bash
# A job with 3 GPUs of a node runs on through a restore that keeps jobs.db. A guest with 1 GPU starts afterwards, and ends before the scheduler's first list. The roots are then restored once more.
# The scheduler then lists the host, and dates both jobs. Right (known-issues.md: a gap lasts "until its scheduler dates it"): the guest, whose energy is exact, has no gap. CONTROL=1 leaves the second restore out.
# Wrong: three quarters of its time stay a gap for good, since only records of the present epoch are reviewed. `job show` then gives it a mean of 2.5kW, beside a peak of 625W.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -fsS --cacert "$D/c/ca.pem" -H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") "https://$NET.$(leader 2>/dev/null):7400/v1/jobs/$1" -d "$2" >/dev/null || unfit "$1 failed"; }
now() { date -u +%FT%T.%3NZ; }
guest_is() { [ "$(wl job show guest --json | jq "$1")" = true ]; }
host='"id": "host", "nodes": "n01", "shares": [{"gpus": 3}]' guest='"id": "guest", "nodes": "n01", "shares": [{"gpus": 1}]'
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor" # so that it draws 2.5kW throughout
from=$(now); sleep 2; began=$(now); call start "{$host}"; sleep 3
wl backup "$D/b" >/dev/null || unfit "no backup"; restore_all KILL; all_answer; sleep 3
came=$(now); call start "{$guest}"; sleep 10; left=$(now); wl job end guest --no-wait >/dev/null || unfit "the guest did not end"; sleep 8
guest_is '.energy_j > 5500' || unfit "the guest was not measured"
[[ ${CONTROL:-} ]] || { restore_all KILL; all_answer; }
for _ in 1 2; do
	sleep 4; call reconcile "{\"jobs\": [{$host}]}"; sleep 2
	call dates "{\"from\": \"$from\", \"until\": \"$(now)\", \"runs\": [{$host, \"started\": \"$began\"}, {$guest, \"started\": \"$came\", \"ended\": \"$left\"}]}"
done
within 15 guest_is '.gap_s < 2'; verdict=$?
wl job show guest; for j in guest host; do wl job show $j --json | jq -c '{id, energy_j, measured_s, gap_s, shared_s}'; done
exit $verdict
