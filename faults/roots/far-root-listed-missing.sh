#!/bin/bash
# Needs root. Root 3 is 200 ms away each way (DELAY), within the 300 that docs/reference/promises.md allows. It is a follower, as `status` and both other roots say.
# `root list` gives it 1 s for three round trips, calls it missing, and advises starting or replacing it.
# Right: it is listed as a follower. CONTROL=1 makes it 100 ms away.
. "$(dirname "$0")/../lib/farlib.sh"
up; sleep 8
wl status | grep '^roots' | tee "$D/said"; grep -qE '3 (follower|leader)' "$D/said" || exit 2
try root list | tee "$D/said"
! grep -q missing "$D/said"
