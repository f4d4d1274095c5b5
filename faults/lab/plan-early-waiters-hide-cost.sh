#!/bin/bash
# A machine is full for two weeks, and each job waits three days in the queue. So the export has submissions from before its period, but none of the jobs that ran then.
# Right: the cap costs about a quarter of the work, as it does with no waits (CONTROL=1).
# Wrong: the model starts those jobs on an empty machine three days early, and so the cap is said to cost far less.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/planlib.sh"
log <<END
for lane in range(9):
    t = 0
    while t < 14 * 86400:
        waits = iter([0 if CONTROL else 3 * 86400]); wall = lambda s: s - next(waits, 0)  # the first date is Eligible
        length = random.randint(3600, 20000); job(t, length, 1 + lane * 10, 10, 3000); t += length + 60
END
planned --cap 230kW && near "${work:?}" 75.7
