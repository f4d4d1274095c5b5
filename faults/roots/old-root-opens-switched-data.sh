#!/bin/bash
# The roots are upgraded from 0.6.0 one at a time, and switch to format 7. One is then started with 0.6.0 again.
# Right (O11, S19): it refuses the data and leaves it untouched. CONTROL=1 first restarts it once with the new version.
# Wrong: it starts, writes root.db and jobs.db anew, and keeps running. If all go back so, each blames the others for an older version.
NEW=$WL WL=$FORMAT6
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; WL=$NEW
for n in 1 2 3; do stop root$n; root $n; sleep 3; done; wl cap set 140kW || exit 2
if [ -n "${CONTROL:-}" ]; then stop root1; root 1; sleep 3; fi
stop root1; md5sum "$D"/data-1/*.db >"$D/sums"
timeout 3 "$FORMAT6" root --id 1 --data "$D/data-1" 2>&1 | tee "$D/old.log"
md5sum -c "$D/sums" && grep -q 'it has format 7' "$D/old.log"
