#!/bin/bash
# A limit is added with `--days mon-sun`. Its watts are changed, and it is then given hours with `limit set --from 00:01 --until 23:59`.
# Right (limits.md: `limit set` "keeps what you leave out"): it holds in those hours every day, with no end. CONTROL=1 leaves the watts alone.
# Wrong: any change drops its days, so it becomes a limit for today alone, and is gone tomorrow.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; roots
wl limit add peak 150kW --days mon-sun --no-wait || exit 2
[ -n "${CONTROL:-}" ] || wl limit set peak 140kW --no-wait || exit 2
wl limit set peak --from 00:01 --until 23:59 --no-wait || exit 1
wl limit list --json | jq -e '.limits[0] | debug | .daily == "00:01-23:59" and (.when | contains("no end"))'
