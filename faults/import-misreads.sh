#!/bin/bash
# `lab import` of files as sites export them. Right: each gives what it holds, or a refusal that names the column or the cause.
# 541ef50 merges an array's jobs, reads temperatures and watt-hours as watts, averages a whole with its parts, and refuses others for the wrong reason.
WL=${WL:-wattlease} wrong=0
# summary reads a scenario, and prints as in "9 jobs, 1550 to 3100 W".
summary() { python3 -c 'import re, sys
jobs = [line for line in sys.stdin if line.startswith("- {id")]
watts = [round(float(n) * (1000 if k else 1)) for n, k in re.findall(r"([\d.]+)(k?)W", "".join(jobs))]
print(f"{len(jobs)} jobs, {min(watts)} to {max(watts)} W")'; }
# check FILE RIGHT REFUSAL [FLAG...]: an import must match RIGHT, and a refusal REFUSAL.
check() {
	local file=$1 wanted=$2 said
	if said=$("$WL" lab import "$(dirname "$0")/inputs/$file" "${@:4}" 2>&1); then said=$(summary <<<"$said"); else wanted=$3; fi
	grep -Eq -e "$wanted" <<<"$said" || { wrong=1; echo "$file: nothing like '$wanted' in: $(head -c 600 <<<"$said")"; }
}
check array-shares-id.csv '^9 jobs' '^no refusal is right$'
check two-tables.txt '1550 to 3100 W' '^no refusal is right$' --power-column Load.kW
check newline-in-text.psv '^2 jobs' SubmitLine
check mixed-metrics.csv '3100 to 3100 W' metric\\b --power-column value
check parts-averaged.csv '(2[89]|3[01])[0-9][0-9] to 3100 W' target
check watt-hours.csv '3100 to 3100 W' energy
check value-column.csv '1550 to 3100 W' --power-column
exit $wrong
