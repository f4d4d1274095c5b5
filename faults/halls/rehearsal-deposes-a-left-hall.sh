#!/bin/bash
# A hall leaves with watched nodes, and keeps running. Its restore is rehearsed on other roots, confirmed, and ended. The true hall's nodes are then capped.
# Right (halls.md): "a rehearsal takes a hall's place only if it is confirmed while the true hall is silent", so the site hears that, and its cap is enforced. CONTROL=1 does not confirm.
# Wrong: the site takes the rehearsal for the hall and ignores the true one for good, so its cap stays only watched.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; sleep 3; admit east 100kW
at east node set 'east[01-32]' --mode watch; sleep 2; at east site leave --wait 5s; sleep 2
at east backup "$D/backup" || exit 2
cp -a "$D/east" "$D/trial"; rm -f "$D"/trial/roots/mark-*; listed "$D/trial" "$NET.5" "$NET.6" "$NET.7"
CACHE_DIRECTORY=$D/trial-cache run_roots trial restore --live "$D/backup" --cap 100kW
CACHE_DIRECTORY=$D/trial-cache bg spare "$WL" node --cluster "$D/trial" --name east64 --listen "$NET.8:0" --devices "$D/trial-devices"
[ -n "${CONTROL:-}" ] || CACHE_DIRECTORY=$D/trial-cache at trial confirm --yes --timeout 30s
sleep 25; CACHE_DIRECTORY=$D/trial-cache at trial status; at site status; signal KILL trial; stop spare; sleep 6
at east node set 'east[01-32]' --mode simulate || exit 2
sleep 10; at east status; at site status; [[ $(at site status --json | jq -r .standing) == enforced ]]
