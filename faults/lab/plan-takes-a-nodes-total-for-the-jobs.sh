#!/bin/bash
# Jobs of 4 nodes draw 2.5kW a node, in a column whose name says so and also has the word "total". They are planned under 8kW.
# Right: the cap costs work, as with `avg_node_power`, or the name is refused as unclear. CONTROL=1 leaves "total" out of the names.
# Wrong: the figure is divided among the job's nodes, so the cap is said to cost nothing.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
wrong=0
for column in 'total power (W/node)' total_power_pernode total_power_each_node; do
	[ -z "${CONTROL:-}" ] || column=${column/total/mean}
	{ echo "job,start,end,nodes,$column"; for i in 1 2 3 4; do echo "$i,2026-10-0${i}T00:00:00,2026-10-0${i}T23:00:00,4,2500"; done; } >"$D/jobs.csv"
	wl plan "$D/jobs.csv" --cap 8kW --csv >"$D/plan.csv" || continue
	work=$(awk -F, '$3 == "all" && $2 != "" { print int($7) }' "$D/plan.csv"); echo "$column: $work% of the work is done"; ((work < 90)) || wrong=1
done
exit $wrong
