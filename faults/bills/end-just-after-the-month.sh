#!/usr/bin/env bash
# Jobs run from January until just after its end, by the roots' clocks. Each has a run that ends in January, so that January's bill has what they drew in it.
# The bug: a job that ended in the first moments of February had one run, and all of it was billed in February. HOW=cut stops the roots over midnight.
source "$(dirname "$0")/../lib/lib.sh"
midnight=$(($(date +%s) + 45)); ahead=$(($(date -u -d "$(date -u +%Y)-02-01 + 1 year" +%s) - midnight))
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$ahead" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
until_ms() { while (($(date +%s%3N) < midnight * 1000 + $1)); do sleep 0.01; done; }
up; for n in 0 1 2 3 4 5 6 7; do wl job start j$n n1$n --no-wait >/dev/null || unfit "no job"; done
(($(date +%s) < midnight - 3)) || unfit "the set-up took too long"
if [ "${HOW:-}" = cut ]; then until_ms -2000; for n in 1 2 3; do stop root$n; done; until_ms 4000; for n in 1 2 3; do root $n; done; fi
ends=(); for n in 0 1 2 3 4 5 6 7; do until_ms $((n * 200)); wl job end j$n --no-wait >/dev/null & ends+=($!); done; wait "${ends[@]}"; sleep 6
for n in 0 1 2 3 4 5 6 7; do wl job show j$n --json || unfit "no record"; done >"$D/jobs"
jq -c '[.id, .started, .ended, .energy_j, (.earlier | length)]' "$D/jobs"
[ "$(jq -s 'all(.started[5:7] == .ended[5:7] or (.earlier | length) == 1)' "$D/jobs")" = true ]
