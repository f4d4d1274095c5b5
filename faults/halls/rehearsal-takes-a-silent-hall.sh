#!/bin/bash
# A hall's restore is rehearsed and confirmed while the true hall runs, and the site turns it away. The true hall's roots are then paused for 15 s, and the rehearsal ends.
# Right (B5): east gets its loan back. CONTROL=1 does not confirm.
# Wrong: the site has taken the rehearsal for a true restore, and east stays at its base until it joins again.
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; admit east 100kW; (reach east 150) || exit 2
at east backup "$D/backup" || exit 2
cp -a "$D/east" "$D/trial"; rm -f "$D"/trial/roots/mark-*; listed "$D/trial" "$NET.5" "$NET.6" "$NET.7"
run_roots trial restore --live "$D/backup" --cap 190kW
CACHE_DIRECTORY=$D/trial-cache bg spare "$WL" node --cluster "$D/trial" --name east01 --listen "$NET.8:0" --devices "$D/trial-devices"
[ -n "$CONTROL" ] || at trial confirm --yes --timeout 20s || exit 2
sleep 20; (reach east 150) || exit 2
signal STOP east; sleep 15; signal CONT east; signal TERM trial; sleep 3; reach east 150 25
