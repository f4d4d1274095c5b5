#!/bin/bash
# As rehearsal-deposes-a-left-hall, but the rehearsed backup is from before the hall left.
# Right (halls.md): "a rehearsal takes a hall's place only if it is confirmed while the true hall is silent", so the site hears that the nodes are capped, and its cap is enforced. CONTROL=1 takes the backup after the leaving.
# Wrong: the site takes the rehearsal for the hall's new joining, and ignores the true hall for good.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; sleep 3; admit east 100kW
at east node set 'east[01-32]' --mode watch; sleep 2; at east backup "$D/backup" && at east site leave --wait 5s || exit 2; sleep 2
[ -z "${CONTROL:-}" ] || { rm "$D/backup"; at east backup "$D/backup"; } || exit 2
cp -a "$D/east" "$D/trial"; rm -f "$D"/trial/roots/mark-*; listed "$D/trial" "$NET.5" "$NET.6" "$NET.7"
CACHE_DIRECTORY=$D/trial-cache run_roots trial restore --live "$D/backup" --cap 100kW
CACHE_DIRECTORY=$D/trial-cache bg spare "$WL" node --cluster "$D/trial" --name east64 --listen "$NET.8:0" --devices "$D/trial-devices"
CACHE_DIRECTORY=$D/trial-cache at trial confirm --yes --timeout 30s
sleep 25; at site status; signal KILL trial; stop spare; sleep 6
at east node set 'east[01-32]' --mode simulate || exit 2
sleep 10; at east status; at site status; [[ $(at site status --json | jq -r .standing) == enforced ]]
