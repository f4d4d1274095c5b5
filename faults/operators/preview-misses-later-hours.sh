#!/bin/bash
# A daily limit is hidden by a lower one for three days. Two more hours a day are previewed for it. Then, with no other limit, dropping six of its days is.
# Right (limits.md): the first shows what the job loses once it binds, and the second what it gains. CONTROL=1 hides nothing, and drops the next period's day.
# Wrong: both say that no job would lose or gain power.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; up; day=$(LC_ALL=C date -d tomorrow +%a); wrong=0
felt() { wl limit set peak "$@" --dry-run | tee "$D/said"; grep -q '^j ' "$D/said" || wrong=1; }
wl job start j "$NODES" && wl limit add peak 120kW --daily 12:00-13:00 --from "$(date -d tomorrow +%F)" || exit 2; sleep 2
[ -n "${CONTROL:-}" ] || wl limit add heat 100kW --for 72h || exit 2
felt --daily 12:00-15:00
if [ -n "${CONTROL:-}" ]; then day=$(LC_ALL=C date +%a); else wl limit remove heat || exit 2; fi
sleep 3; felt --days "${day,,}"; exit $wrong
