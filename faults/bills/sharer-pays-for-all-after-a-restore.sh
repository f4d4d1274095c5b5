#!/usr/bin/env bash
# Jobs a and b hold 3 GPUs and 1 of a node, run on through a restore, and are then ended. Time in which a may have run may be a gap, but b pays only for its quarter.
# The bug: b paid for the whole node from the backup to its end, 3.7 times its share, and its record showed no gap.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
start() { curl -fsS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/start" \
	-d "{\"id\": \"$1\", \"nodes\": \"n01\", \"shares\": [{\"gpus\": $2}]}" >/dev/null || unfit "$1 did not start"; }
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor" # so that it draws 2.5kW throughout
start a 3; start b 1; sleep 3
wl backup "$D/b" >/dev/null || unfit "no backup"
sleep 10; restore_all KILL; sleep 5
sleep 5; for j in a b; do wl job end $j --no-wait >/dev/null || unfit "$j did not end"; done; sleep 6
for j in a b; do wl job show $j --json | jq -c '{id, energy_j, measured_s, gap_s, shared_s}'; done
is() { [ "$(wl job show "$1" --json | jq "$2")" = true ]; }
is b '.energy_j < 700 * (.measured_s + .gap_s)'
