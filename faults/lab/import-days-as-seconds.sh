#!/bin/bash
# A spreadsheet has saved the dates of a three-day trace as days since 1900, such as 46085.5. The draw changes every 12 hours.
# Right: it is refused, as such dates are in a log of jobs, or its first minute is steady. f1db4f7 takes days for seconds, and the draw swings once a second. CONTROL=1 has Unix times.
. "$(dirname "$0")/../lib/lib.sh"
shape() { wl lab import "$@" | grep -m1 trace01 | sed "s/.*power: //; s/, nodes.*//"; }
awk -v unix="$CONTROL" 'BEGIN { print "timestamp,watts"; for (m = 0; m < 4320; m += 5) printf "%.6f,%d\n", unix ? 1772582400 + m * 60 : 46085 + m / 1440, int(m / 720) % 2 ? 800 : 2000 }' >"$D/a.csv"
got=$(shape "$D/a.csv"); echo "got $got"; [ -z "$got" ] || [ "$got" = 3.1kW ]
