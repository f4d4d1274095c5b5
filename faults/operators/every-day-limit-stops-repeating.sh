#!/bin/bash
# A limit is added with `--days mon-sun`, and is then given hours with `limit set --from 00:01 --until 23:59`.
# Right (limits.md: "On a repeating limit, a time of day sets each day's hours"): it holds in those hours every day, with no end. CONTROL=1 uses `--days mon-sat`.
# Wrong: it becomes a limit for today alone, and is gone tomorrow.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; roots; days=mon-sun; [ -z "${CONTROL:-}" ] || days=mon-sat
wl limit add peak 150kW --days $days --no-wait || exit 2
wl limit set peak --from 00:01 --until 23:59 --no-wait || exit 1
wl limit list --json | jq -e '.limits[0] | .daily == "00:01-23:59" and (.when | contains("no end"))'
