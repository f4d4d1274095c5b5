#!/bin/bash
# The cap is rising slowly from 100kW to 190kW. An operator lowers it to 95kW, with a ramp of 2MW/min.
# Right: a lowering raises nothing. The ceiling goes down from where it has got to, about 101kW.
# Wrong: it first jumps up by a second's worth of the new ramp, and the nodes are set to 128kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up
most=0
for _ in 1 2 3 4; do # the jump lasts until the next whole second, so one try may miss it
	wl cap set 100kW && wl cap set 190kW --ramp 10kW/min || exit 2
	sleep 1.3
	if [ -n "$CONTROL" ]; then wl cap set 95kW --no-wait; else wl cap set 95kW --ramp 2MW/min; fi || exit 2
	for _ in {1..15}; do has=$(sum); ((has <= most)) || most=$has; sleep 0.02; done
done
echo "after the lowerings the settings were at most ${most}W"
((most > 0)) || exit 2
((most <= 103000))
