#!/bin/bash
# Needs a real Slurm with accounting: see dbdlib.sh. A job with 4 of n01's CPUs runs during a backup. Just after a reconciliation, a job with the other 4 starts, and the hook announces it.
# A month ends 3 s later, and 20 s after that the roots are restored with every jobs.db kept. Three reconciliations follow, of which the first finds both jobs running.
# Right: jobs "divide its energy by their GPUs or CPUs" (docs/slurm.md), and "Dates that come within an hour ... correct the bill" (docs/reference/bills.md). A gap for both would do.
# Wrong: the new job keeps the whole node's energy for the time in which the roots had no share of it, with no gap.
# CONTROL=1 has no restore. HOW=midmonth has no month's end.
# shellcheck source=/dev/null
NODES='n[01-04]'; for lib in lib slurmlib dbdlib; do . "$(dirname "$0")/../lib/$lib.sh"; done; . "$(dirname "$0")/../bills/monthlib.sh"
late=0; [ "$HOW" != midmonth ] || late=900
month_ends_in $((75 + late)); wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"
root() { bg "root$1" python3 "$SKEW" "$AHEAD" "$WL" root --id "$1" --data "$D/data-$1"; }
NODE_HAS=CPUs=8 accounted SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides; accounts old new
running() { [ "$(squeue -h -t R | wc -l)" = "$1" ]; }
round() { within 20 dbd_has_all || unfit "slurmdbd is behind"; reconcile || unfit "no reconciliation"; }
old=$(submit -A old -w n01 -c4 --wrap 'sleep 300') && within 20 running 1 && round && wl backup "$D/b" || unfit "no backup"
left=$((MIDNIGHT - late - EPOCHSECONDS - 5)); ((left > 0)) || unfit "the month is over"; sleep $left; round
new=$(submit -A new -w n01 -c4 --wrap 'sleep 300') && within 20 running 2 || unfit "the jobs did not run together"; began=$EPOCHREALTIME; sleep 23
if [ -z "$CONTROL" ]; then
	for n in 1 2 3; do stop root$n; done; restoring=()
	for n in 1 2 3; do
		find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete
		python3 "$SKEW" "$AHEAD" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!)
	done
	wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm
fi
round; sleep 5; scancel "$new"; ended=$EPOCHREALTIME; sleep 1; scancel "$old"; for _ in 1 2; do sleep 16; round; done
right() { wl job list --since 2000-01-01 --json 2>/dev/null | jq -ce --argjson s "$began" --argjson e "$ended" '(.runs[] | {account, started, ended, energy_j, gap_s}),
	([.runs[] | select(.account == "new")] | {owes: (1250 * ($e - $s) | round), pays: map(.energy_j) | add, gap: map(.gap_s) | add} | ., (.pays <= .owes + 5000 and .pays >= .owes - 5000 - 2500 * .gap))' >"$D/verdict"; }
sleep 2; within 8 right; status=$?; cat "$D/verdict"; exit $status
