#!/usr/bin/env bash
# Right: like `cap set`, `restore --cap` refuses a cap with no room for the floors and other_most. The load is silent after a restore, so it is at other_most.
# Wrong: it counts the backup's last reading, and the cluster comes up with its floors over the ceiling.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=190kW up; meter 0 other=10000; meters
echo "meters: [{name: chiller, includes_nodes: false, other_most: 50kW, other_rise: 2kW, $(modbus 0)}]" >"$D/meters.yaml"
reader reader "$D/meters.yaml"; within 30 status_is '.loads_w > 10000 and .loads_w < 20000' || unfit "the meter does not count"
wl cap set 100kW --dry-run && unfit "the cap fits"; wl backup "$D/b" || exit 2
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
timeout 10 "$WL" restore --live "$D/b" --id 1 --data "$D/data-1" --cap 100kW --exit 2>&1 | tee "$D/said"; grep -q 'does not fit' "$D/said"
