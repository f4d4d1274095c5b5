#!/bin/bash
# At about noon, a limit is added for 18:00 to 20:00 of each day. It is moved to 19:00, and then given the hours 10:00 to 17:00.
# Right (limits.md: "On a repeating limit, a time of day sets each day's hours"): it is in effect at once. CONTROL=1 leaves the move to 19:00 out.
# Wrong: the command succeeds, but the limit holds only from tomorrow, since it still has today's 18:00 as a hidden start.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
TZ=$(printf 'Etc/GMT%+d' $((10#$(date -u +%H) - 12))); export TZ; roots
wl limit add peak 150kW --days mon-sun --from 18:00 --until 20:00 --no-wait || exit 2
[ -n "${CONTROL:-}" ] || wl limit set peak --from 19:00 --no-wait || exit 2
wl limit set peak --from 10:00 --until 17:00 --no-wait || exit 2
wl limit list --json | jq -e '.limits[0].state == "in_effect"'
