#!/bin/bash
# The cap is lowered from 190kW to 100kW. Two days later every machine is installed again from the safe copy of the cluster directory, with the command for roots that `init` printed.
# Right (B3): the first day's cap does not come back unasked, as it did not in 0.6.0. CONTROL=1 leaves the printed cap out.
# Wrong: that command names the first day's cap, so the nodes get 190kW for good, with no warning.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
options=$(wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" | grep -oE -m 1 -e '--create( --cap [0-9][^ ]*)?') || unfit "init printed no command"
[ -z "${CONTROL:-}" ] || options=--create
start() { for n in 1 2 3; do root $n $options; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; within 30 status_is '.answering == 64' || unfit "the nodes do not answer"; }
cp -a "$D/c" "$D/safe"; start; wl cap set 100kW || unfit "the cap was not lowered"
halt; rebooted; rm -r "${D:?}"/{c,dev,cache,data-?}; mv "$D/safe" "$D/c"
sed -i "s/^\(# Written by init at \).*/$(date -ud '2 days ago' '+\1%FT%TZ')/" "$D/c/cluster.yaml" # 0.6.0 goes by this date
start; throughout 10 settings_are '<= 100000'; verdict=$?
try status; echo "after $options, settings of $(sum) W, though a cap of 100000 W was saved"; exit $verdict
