#!/bin/bash
# A job of 16 nodes at 2.5kW each is in a backup, and a month then ends. The roots are restored with every jobs.db kept, and the job runs on until a notice ends it.
# Right: the two months together bill no more node time or energy than it had, and all but 15% of its node time, with a gap of no more than that. HOW=outage only stops the roots over the month's end.
# shellcheck source=/dev/null
for lib in lib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done
first=$(date -u +%Y-%m-01) next=$(date -u -d "$(date -u +%Y-%m-01) +1 month" +%F) midnight=$((EPOCHSECONDS + 30))
printf '#!/bin/sh\nexec python3 %s %s %s "$@"\n' "$(realpath "$(dirname "$0")/../lib/skew.py")" $(($(date -u -d "$next" +%s) - midnight)) "$WL" >"$D/wl"; chmod +x "$D/wl"; WL=$D/wl
until_second() { while ((EPOCHSECONDS < $1)); do sleep 0.2; done; }
up; wl job start service 'n[01-16]' --account web --no-wait >/dev/null || unfit "no job"
began=$EPOCHREALTIME; wl backup "$D/b" || unfit "no backup"; ((EPOCHSECONDS < midnight - 4)) || unfit "the month is nearly over"
if [ "${HOW:-}" = outage ]; then
	until_second $((midnight - 2)); for n in 1 2 3; do stop root$n; done; until_second $((midnight + 1)); for n in 1 2 3; do root $n; done
else
	until_second $((midnight + 15)); restore_all TERM
fi
sleep 10; wl job start service 'n[01-16]' --account web --no-wait >/dev/null || unfit "no notice"
sleep 10; wl job end service --no-wait >/dev/null || unfit "no end"; ended=$EPOCHREALTIME
right() { wl usage --since "$first" --until "$next" --json | jq -e "($ended - $began) as \$s | .rows[0] | (.node_s / 16 / \$s | . > 0.85 and . < 1.02) and .gap_node_s / 16 < 0.15 * \$s and .energy_j / 40000 < 1.02 * \$s" >/dev/null; }
sleep 5; within 10 right; verdict=$?
try job show service; try usage --since "$first" --until "$next" --json; exit $verdict
