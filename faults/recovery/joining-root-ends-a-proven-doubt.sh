#!/bin/bash
# Images of the roots are taken after `root add`, before the new root has been started. It then joins, and the cap is lowered to 150kW. All go back to the images, and an agent's cache
# proves later roots, so all nodes stay at their floors. Jobs come and go, so the log grows. The new root's machine is then set up again, and starts. Nobody says `confirm`.
# Right (recovery.md: "only `confirm` ends it then. Roots in doubt cannot be added or removed"): the nodes stay at their floors. CONTROL=1 leaves the new root down.
# Wrong: only the request is refused, and consensus still promotes a root that was invited before. That list passes for later than the cache's, and the old cap of 200kW is leased.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
manager() { CACHE_DIRECTORY=$D/$1 bg manager "$WL" manager --cluster "$D/theirs" --id 1 --listen "$NET.10:7411"; }
agents() { CACHE_DIRECTORY=$D/$1 bg "$1" "$WL" node --cluster "$D/theirs" --name "$2" --listen "$NET.20:$3" --demand 3kW; }
in_doubt() { wl status 2>/dev/null | grep -q disks_in_doubt; }
roots; copy theirs; manager m; agents most 'n[01-56]' 7500; agents few 'n[57-64]' 7501; all_answer
wl root add "$NET.4" --timeout 30s >/dev/null || unfit "no root was added"; sleep 3
halt; mkdir "$D/image"; cp -a "$D"/{c,data-?,cache,m,most} "$D/image/"
for n in 1 2 3 4; do root $n; done; manager m; agents few 'n[57-64]' 7501; sleep 1; within 60 all_vote || unfit "root 4 does not vote"
wl cap set 150kW >/dev/null || unfit "the cap was not lowered"; stop few; agents few 'n[57-64]' 7501; sleep 5
halt; rebooted; rm -r "$D"/{c,data-?,cache,m,most}; mv "$D"/image/* "$D/"; sleep 4
for n in 1 2 3; do root $n; done; agents few 'n[57-64]' 7501; within 30 in_doubt || unfit "the roots are not in doubt"; sleep 3
manager m; agents most 'n[01-56]' 7500
for n in {1..50}; do wl job start "j$n" n01 --no-wait >/dev/null; wl job end "j$n" --no-wait >/dev/null; done
throughout 5 settings_are '<= 76800' && in_doubt || unfit "the doubt has not lasted"
[[ ${CONTROL:-} ]] || root 4
throughout 25 settings_are '<= 150000'; right=$?
sleep 3; wl status; echo "the settings are $(sum) W, after a cap of 150000 W was enforced"; exit $right
