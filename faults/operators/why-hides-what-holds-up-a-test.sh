#!/bin/bash
# A busy job has a minimum of 2kW, so `node test` waits, holds nothing down, and says that `why` shows what holds it up.
# Right: `why` names the job's minimum, and does not say that a node at over 2kW is near its floor of 1.2kW. CONTROL=1 gives no minimum, and expects the test to pass.
# Wrong: "near the floor for a few readings, while this load tests the device", for as long as the job runs.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW up --device inband
[ -z "${CONTROL:-}" ] || { wl node test n01; exit; }
wl job start j 'n[01-08]' --min 2kW || exit 2
wl node test n01 --wait 5s; (($? == 5)) || exit 2
wl why n01 | tee "$D/why"
grep -q minimum "$D/why" && ! grep -q 'near the floor' "$D/why"
