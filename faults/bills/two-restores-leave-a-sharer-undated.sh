#!/bin/bash
# Two jobs hold 3 GPUs and 1 of a node, and run on through two restores that keep jobs.db, with a list before the backup, and none between those. The scheduler then lists and dates both, twice.
# Right (known-issues.md: the older one "has the lost time as a gap until its scheduler dates it"): neither has a gap. CONTROL=1 leaves the second restore out.
# Wrong: the older job keeps a gap of 30 s, and that energy is in no bill, although the node measured it for the newer one.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -fsS --cacert "$D/c/ca.pem" -H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") "https://$NET.$(leader 2>/dev/null):7400/v1/jobs/$1" -d "$2" >/dev/null || unfit "$1 failed"; }
now() { date -u +%FT%T.%3NZ; }
has_no_gap() { [ "$(wl job show "$1" --json | jq '.gap_s < 4')" = true ]; }
older='"id": "older", "nodes": "n01", "shares": [{"gpus": 3}]' newer='"id": "newer", "nodes": "n01", "shares": [{"gpus": 1}]'
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor" # so that it draws 2.5kW throughout
from=$(now); sleep 2; first=$(now); call start "{$older}"; second=$(now); call start "{$newer}"; call reconcile "{\"jobs\": [{$older}, {$newer}]}"; sleep 3
wl backup "$D/b" >/dev/null || unfit "no backup"; sleep 6; restore_all KILL; all_answer; sleep 20
[[ ${CONTROL:-} ]] || { restore_all KILL; all_answer; }
for _ in 1 2; do
	sleep 4; call reconcile "{\"jobs\": [{$older}, {$newer}]}"; sleep 2
	call dates "{\"from\": \"$from\", \"until\": \"$(now)\", \"runs\": [{$older, \"started\": \"$first\"}, {$newer, \"started\": \"$second\"}]}"
done
within 15 has_no_gap older; verdict=$?
for j in older newer; do wl job show $j --json | jq -c '{id, energy_j, measured_s, gap_s, shared_s}'; done
exit $verdict
