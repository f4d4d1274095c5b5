#!/bin/bash
# A hall's restore is rehearsed and confirmed while the true hall runs, and the site turns it away. The site's roots are then paused for 7 s, up to four times.
# Right: "a rehearsal takes a hall's place only if it is confirmed while the true hall is silent", so east gets its loan back. CONTROL=1 does not confirm.
# Wrong: the site takes its own pause for the hall's silence and follows the rehearsal. East stays at its base, and the site reserves the rehearsal's guessed floors.
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; admit east 100kW; (reach east 150) || exit 2
at east backup "$D/backup" || exit 2
cp -a "$D/east" "$D/trial"; rm -f "$D"/trial/roots/mark-*; listed "$D/trial" "$NET.5" "$NET.6" "$NET.7"
run_roots trial restore --live "$D/backup" --cap 190kW
CACHE_DIRECTORY=$D/trial-cache bg spare "$WL" node --cluster "$D/trial" --name east01 --listen "$NET.8:0" --devices "$D/trial-devices"
[ -n "$CONTROL" ] || at trial confirm --yes --timeout 20s || exit 2
sleep 20; (reach east 150) || exit 1
for _ in 1 2 3 4; do echo "the site is paused"; signal STOP site; sleep 7; signal CONT site; sleep 3; reach east 150 15; done
