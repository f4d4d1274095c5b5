#!/bin/bash
# 16 of 64 nodes keep their settings. A limit of 120kW for tomorrow is lowered to 95kW, which has no room for those. The other 48 nodes are then told to keep theirs too.
# Right (limits.md: "a new hold ... that would take that room is refused", and only a load has holds cut ahead of a limit): the hold is refused, or the nodes keep their 160kW.
# Wrong: the request is weighed against no promise, while the leases are bound by the old one. The machine is held at 120kW around the clock, under a cap of 200kW.
# CONTROL=1 adds the limit at 95kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up --type "name=t nodes=n[01-16] when_cut_off=keep"; within 10 settings_are '>= 158000' || unfit "the nodes are not served"
first=120kW; [[ ! ${CONTROL:-} ]] || first=95kW
{ wl limit add peak $first --zone UTC --daily "$(date -ud +5hours +%H:%M)-$(date -ud +6hours +%H:%M)" --no-wait && wl limit set peak 95kW --no-wait; } || unfit "the limit is not saved"
throughout 3 settings_are '>= 158000' || unfit "the lowering holds the nodes back"
try node set 'n[17-64]' --when-cut-off keep
sleep 5; within 10 settings_are '>= 158000'; right=$?
wl status; echo "five hours before the limit the settings are $(sum) W, and the nodes want 160000 W"; exit $right
