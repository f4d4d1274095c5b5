#!/bin/bash
# Every node of a hall keeps its setting. The site saves a limit that starts in 5 minutes, and its roots then die. The hall keeps its loan, and will give it up for that limit.
# Right: `job check` says that a job of 4 hours would be throttled, as it did while the site answered. And `status` does not say that a hall with 190kW shares only its base of 90kW.
# Wrong: the check exits 0 with no word of the limit, and `status` says so. CONTROL=1 leaves the site running.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 320kW; cluster a 1 --when-cut-off keep; sleep 2; admit a 90kW; (reach a 190 30) || exit 2
at site limit add dr 100kW --from +5m --for 3h || exit 2; sleep 4
[ -n "${CONTROL:-}" ] || signal KILL site; sleep 6
at a status | tee "$D/status"; at a job check 'a[01-64]' --want 2.8kW --for 4h; verdict=$?
((verdict <= 1)) && settings_are '> 180000' || exit 2
((verdict == 1)) && ! grep -q 'only its base' "$D/status"
