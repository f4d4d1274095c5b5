#!/bin/bash
# The roots are restored while the whole site is dark. The operator says `node off` for all, as deploying.md says, and then `node on` for all: 76.8kW of floors
# under 190kW. That is saved, as the recovery is not yet over. But each node waits for a guess of 3.1kW, 198.4kW in all, so it is never enforced. Nor is any
# smaller `node on` or `slurm on` after it, and `status` shows 0W reserved and no cause.
# Right (C21, I7): it is enforced, or it is refused and half of the nodes can be switched on. CONTROL=1 has a cap of 200kW.
. "$(dirname "$0")/../lib/lib.sh"
CAP=$([ -n "$CONTROL" ] && echo 200kW || echo 190kW); up; wl backup "$D/b" >/dev/null; stop agent
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap "$CAP"; done; confirm; wl node off "$NODES" --timeout 30s || exit 2
try node on "$NODES" --wait 16s; wl node on 'n[01-32]' --wait 16s; code=$?; wl status | grep -E '^(cap|floors|pending|warning)'; ((code == 0))
