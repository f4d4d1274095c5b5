#!/bin/bash
# Every node of a hall keeps its setting. The site saves a limit of 100kW 30 s ahead, and its roots then die. The hall's leader is restarted before the limit starts.
# Right (promises.md: a limit saved 10 s ahead is enforced by its start; a minority of roots may fail): the hall is within 100kW by then. CONTROL=1 leaves its leader alone.
# Wrong: only the first leader knew of the limit, so the hall keeps 190kW through it.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 320kW; cluster a 1 --when-cut-off keep; sleep 2; admit a 90kW; (reach a 190 30) || exit 2
at site limit add dr 100kW --from +30s --for 1h || exit 2; start=$((SECONDS + 31)); sleep 4
signal KILL site; sleep 4
[ -n "${CONTROL:-}" ] || { n=$(WATTLEASE_CLUSTER=$D/a leader); stop "a$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/a$n bg "a$n" "$WL" root --cluster "$D/a" --id "$n" --data "$D/a-data-$n"; }
while ((SECONDS < start)); do sleep 0.2; done
at a status; echo "the hall has $(kw a)kW under the site's limit of 100kW"
throughout 3 settings_are '<= 100000'
