#!/bin/bash
# One enclave has 16 nodes that keep their settings, and 48 that do not. During a daily limit of 120kW, an operator lowers it to 95kW, which is enforced. Its hours then end.
# Right (limits.md: a limit "ends 2 to 3 s late", and only a load has holds cut ahead of it): the nodes get their 160kW back, as they do under a limit that was added at 95kW.
# Wrong: the lowering takes over the promise of the old value, though it never had room. The whole enclave stays at 95kW around the clock, under a cap of 200kW.
# CONTROL=1 adds the limit at 95kW. HOW=postpone has a single period, which is then moved to tomorrow.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
end=$((($(date +%s) / 60 + 2) * 60)); ahead=$((end - 25 - $(date +%s)))
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$ahead" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
up --type "name=t nodes=n[01-16] when_cut_off=keep"; within 10 settings_are '>= 158000' || unfit "the nodes are not served"
first=120kW times=(--zone UTC --daily "$(date -ud "@$((end - 600))" +%H:%M)-$(date -ud "@$end" +%H:%M)")
[[ ! ${CONTROL:-} ]] || first=95kW; [[ ! ${HOW:-} ]] || times=(--for 2h)
{ wl limit add peak $first "${times[@]}" --wait 8s && wl limit set peak 95kW --wait 8s && settings_are '<= 95000'; } || unfit "the limit is not enforced"
[[ ! ${HOW:-} ]] || wl limit set peak --from +24h --for 2h --no-wait || unfit "the limit is not moved"
within 40 status_is '(.ceiling_w // .cap_w) == 200000' || { wl status --json; unfit "the limit does not end"; }
within 15 settings_are '>= 158000'; right=$?
wl status; echo "outside the limit's hours the settings are $(sum) W, and the nodes want 160000 W"; exit $right
