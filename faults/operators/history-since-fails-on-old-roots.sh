#!/bin/bash
# The package is installed everywhere, and the roots still run 0.6.0, in $FORMAT6, as at the start of every upgrade. An operator asks for the last hour's history.
# Right (deploying.md: "a cluster of 0.6.0 keeps running", and only "changes that only the new version knows are refused"): it is listed. CONTROL=1 asks with 0.6.0's program.
# Wrong: "query.limit: expected number <= 26000", about a limit that nobody gave.
NEW=$WL WL=$FORMAT6
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots; wl cap set 150kW --no-wait || unfit "the cap was not saved"
[ -n "${CONTROL:-}" ] || WL=$NEW
wl history | grep -q 150kW || unfit "the history cannot be read at all"
wl history --since 1h | grep 150kW || exit 1
