#!/bin/bash
# A cluster exchanges a root. Later all roots go back to their images from before that, and an agent's cache raises the doubt. The operator empties all caches,
# as recovery.md says for a return to older disks, and says `confirm`. The cluster works again. Then comes a plain power cut, in which all keep their caches.
# Right (recovery.md: "Most or all roots have stopped, as in a power cut: Nothing"): the nodes get their leases back by themselves.
# Wrong: `confirm` leaves LaterRoots in the state, so isVouchedFor is false for good. Each power cut floors all nodes until somebody confirms again.
# CONTROL=1 empties the caches before the older roots start, so that they never hear of the later list.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
agents() { CACHE_DIRECTORY=$D/cache/agent bg agent "$WL" node --cluster "$D/theirs" --name "$NODES" --listen "$NET.20:7500" --demand 3kW; }
serve() { CACHE_DIRECTORY=$D/cache/manager bg manager "$WL" manager --cluster "$D/theirs" --id 1 --listen "$NET.10:7411"; agents; }
power_on() { within 10 settings_are "<= 76800" || unfit "the nodes do not fall"; rebooted; for n in 1 2 3; do root $n; done; serve; }
leased() { settings_are '> 150000'; }
in_doubt() { wl status 2>/dev/null | grep -q disks_in_doubt; }
roots; copy theirs; serve; within 30 leased || unfit "nothing is leased"
halt; mkdir "$D/image"; cp -a "$D"/{c,data-?} "$D/image/"; power_on; within 30 leased || unfit "nothing is leased after the images"
wl root add "$NET.4" --timeout 30s >/dev/null || unfit "no root was added"; root 4; sleep 1; within 60 all_vote || unfit "root 4 does not vote"
within 20 grep -rqF "$NET.4" "$D/cache/agent" || unfit "the caches do not name root 4"; sleep 3
halt; rm -r "$D"/{c,data-?}; mv "$D"/image/* "$D/"
[[ -z ${CONTROL:-} ]] || rm -r "$D/cache"
rebooted; for n in 1 2 3; do root $n; done; agents
within 30 in_doubt || unfit "the roots are not in doubt"; sleep 5
stop agent; rm -rf "$D/cache"; serve
wl confirm --yes >/dev/null && within 30 leased || unfit "nothing is leased after confirm"
sleep 10; halt; power_on
within 40 leased; right=$?
wl status; echo "the settings are $(sum) W after a plain power cut"
exit $right
