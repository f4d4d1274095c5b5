#!/bin/bash
# An SWF log has 100 nodes of 8 cores, always full of jobs that use 4 cores and get a node each. One job starts a second before another has ended, as rounding makes happen.
# Right: the cap costs about as much as without that second (CONTROL=1), a third of the work.
# Wrong: all jobs are taken to have shared nodes, half of them are left out, and the cap is said to cost nothing.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/planlib.sh"
{ printf '; MaxNodes: 100\n; MaxProcs: 800\n'
for ((i = 0; i < 4800; i++)); do
	hour=$((i / 100)); start=$((hour * 3600)); [[ -n ${CONTROL:-} || $i != 2000 ]] || start=$((start - 1))
	echo "$((i + 1)) $start 0 3600 4 -1 -1 4 3600 -1 1 1 1 -1 1 1 -1 -1"
done; } >"$D/jobs.psv"
planned --cap 236kW && near "${work:?}" 66
