#!/bin/bash
# As rehearsal-deposes-a-left-hall, but the hall that has left was itself restored some time before the rehearsal.
# Right (halls.md): a rehearsal takes no live hall's place, so the site hears that the nodes are capped, and its cap is enforced. CONTROL=1 leaves the first restore out.
# Wrong: the site takes the rehearsal for the hall, reserves its guessed floors for good, and stays only watched.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; sleep 3; admit east 100kW
at east node set 'east[01-08]' --mode watch; sleep 2; at east site leave --wait 5s; sleep 2
at east backup "$D/backup" || exit 2
if [ -z "${CONTROL:-}" ]; then restore east "$D/backup" 100kW; at east confirm --yes || exit 2; sleep 22; fi
cp -a "$D/east" "$D/trial"; rm -f "$D"/trial/roots/mark-*; listed "$D/trial" "$NET.5" "$NET.6" "$NET.7"
CACHE_DIRECTORY=$D/trial-cache run_roots trial restore --live "$D/backup" --cap 100kW
CACHE_DIRECTORY=$D/trial-cache bg spare "$WL" node --cluster "$D/trial" --name east64 --listen "$NET.8:0" --devices "$D/trial-devices"
CACHE_DIRECTORY=$D/trial-cache at trial confirm --yes --timeout 30s || exit 2
sleep 25; signal KILL trial; stop spare; sleep 6
at east node set 'east[01-08]' --mode simulate || exit 2
sleep 10; at east status; at site status; [[ $(at site status --json | jq -r .standing) == enforced ]]
