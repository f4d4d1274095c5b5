#!/bin/bash
# A machine is full for two weeks. The export also lists a one-node job that began two weeks before it, as the manual's sacct command does.
# Right: a cap that always binds is said to bind in over 90% of the hours, as without that job (CONTROL=1).
# Wrong: the two weeks of which the log has only that job count as idle time, so it is 50%, and the share of energy withheld falls too.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/planlib.sh"
log <<END
for lane in range(9):
    t = 0
    while t < 14 * 86400:
        length = random.randint(3600, 20000); job(t, length, 1 + lane * 10, 10, 3000); t += length + 60
if not CONTROL: job(-14 * 86400, 14 * 86400 + 100, 91, 1, 3000)
END
wl plan "$D/jobs.psv" --cap 230kW | grep -m1 230kW | tee /dev/stderr | grep -qE '\((9[0-9]|100)%\)'
