#!/bin/bash
# Devices ignore a lowering, are mended, obey for 40 s, and then do it all again. They are kept at their floors for a while, under a job that wants 2.5kW.
# Right: that lasts about 10 s, as documented, and counts as throttling. f1db4f7: it lasts for twice the 40 s, and is not counted. CONTROL=1 has no relapse.
. "$(dirname "$0")/../lib/lib.sh"
disobey() { wl device hold "$NODES" 3.1kW >/dev/null; wl cap set 110kW --no-wait; sleep 5; wl device release "$NODES" >/dev/null; wl cap set 190kW --no-wait; }
CAP=190kW; up --device inband
disobey; sleep 45; [ "$CONTROL" ] || disobey
sleep 1; wl job start 1 "$NODES" --no-wait || exit 2
floored=0; for _ in $(seq 40); do (($(sum) > 64 * 1300)) || floored=$((floored + 1)); sleep 1; done
counted=$(wl job show 1 --json | python3 -c 'import json, sys; print(int(json.load(sys.stdin)["throttled_s"]))') || exit 2
echo "at the floors for $floored s of 40, of which $counted s count as throttled"
((floored <= 15 && counted >= floored - 4))
