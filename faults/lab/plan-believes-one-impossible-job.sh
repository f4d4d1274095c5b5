#!/bin/bash
# A machine is full for two weeks, at 3kW a node. The energy of one job in 900 is 50 times too high, as after a counter's wrap.
# Right: that reading is left out or the file refused, so about 15% of the energy is withheld, as with no such job (CONTROL=1).
# Wrong: its nodes demand 150kW each and never finish, so 82% is said to be withheld, and 6 points more of the work lost.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/planlib.sh"
log <<END
for lane in range(9):
    t = 0
    while t < 14 * 86400:
        length = random.randint(3600, 20000); job(t, length, 1 + lane * 10, 10, 3000 if CONTROL or count != 3 else 150000); t += length + 60
END
wl plan "$D/jobs.psv" --cap 230kW >"$D/plan" || exit 0
grep -m1 230kW "$D/plan" | tee /dev/stderr | grep -qE 'Wh \(1[0-9]\.[0-9]%\)'
