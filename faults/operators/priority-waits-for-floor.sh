#!/bin/bash
# A floor raise on a job's node waits for room, since a load has come. `job priority` for that job takes effect at once, but is not called enforced while the raise waits.
# Right (S4): it is enforced. CONTROL=1 leaves the raise out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up --device bmc; sleep 3; wl job start 7 'n[01-16]' >/dev/null; [ -n "$CONTROL" ] || wl floor set 'n[01-16]' 3kW --no-wait || exit 2; wl load set cooling 50kW --no-wait; sleep 6
wl job priority 7 high --wait 15s; code=$?; wl node list n01,n33; wl status | grep -E '^(floors|pending)'; ((code == 0))
