#!/usr/bin/env bash
# As sharers-through-a-restore, but the scheduler then dates both jobs, as the connectors do. So a is billed for the time since the backup wherever b is.
# The bug: a kept all that time as a gap, since its node's grants had named only b. CONTROL=1 restores nothing.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -fsS --retry 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" >/dev/null || unfit "$1 was refused"; }
job() { echo "\"id\": \"$1\", \"nodes\": \"n01\", \"shares\": [{\"gpus\": $2}]"; }
now() { date -u +%FT%T.%3NZ; }
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor" # so that it draws 2.5kW throughout
began=$(now); call start "{$(job a 3)}"; call start "{$(job b 1)}"; sleep 3
wl backup "$D/b" >/dev/null || unfit "no backup"
sleep 10; [ -n "${CONTROL:-}" ] || restore_all KILL; sleep 5
call start "{$(job a 3)}"; call start "{$(job b 1)}"
started() { wl job show "$1" --json | jq .started; }
call dates "{\"from\": \"$began\", \"until\": \"$(now)\", \"runs\": [{$(job a 3), \"started\": $(started a)}, {$(job b 1), \"started\": $(started b)}]}"
sleep 5; for j in a b; do wl job end $j --no-wait >/dev/null || unfit "$j did not end"; done
billed() {
	for j in a b; do wl job show $j --json; done | jq -c '{id, running, energy_j, measured_s, gap_s, shared_s}' >"$D/bills"
	jq -se 'def shared_w: (.energy_j - 2500 * (.measured_s - .shared_s)) / .shared_s;
		all((.running | not) and .shared_s > 0.85 * .measured_s) and .[0].gap_s < .[1].gap_s + 0.1 and .[1].gap_s < 8
		and (.[0] | shared_w - 1875 | fabs) < 100 and (.[1] | shared_w - 625 | fabs) < 100' "$D/bills" >/dev/null
}
within 15 billed; status=$?
cat "$D/bills"; exit $status
