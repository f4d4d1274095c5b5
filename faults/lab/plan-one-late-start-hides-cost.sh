#!/bin/bash
# A machine is full for two weeks. The export also lists a one-node job that was waiting at its end and started two weeks later, as sacct does with an --endtime in the past.
# Right: the cap costs about a quarter of the work, as it does without that job (CONTROL=1).
# Wrong: the queue drains in the two empty weeks, so the cap is said to cost nothing.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/planlib.sh"
log <<END
for lane in range(9):
    t = 0
    while t < 14 * 86400:
        length = random.randint(3600, 20000); job(t, length, 1 + lane * 10, 10, 3000); t += length + 60
if not CONTROL: job(28 * 86400, 3600, 1, 1, 3000)
END
[ -n "${CONTROL:-}" ] || sed -i '$s/|batch|[^|]*/|batch|2026-10-31T00:00:00/' "$D/jobs.psv"
planned --cap 230kW && near "${work:?}" 75.7
