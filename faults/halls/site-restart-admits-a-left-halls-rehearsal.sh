#!/bin/bash
# A hall leaves. The restore of an earlier backup is rehearsed on other roots, and confirmed. The site turns it away. Then the site's roots are restarted a few times.
# Right (halls.md: a rehearsal "takes a hall's place only if it lists one of the hall's present roots"): the hall stays outside. CONTROL=1 does not confirm the rehearsal.
# Wrong: a new leader hears the rehearsal's summary before its ping, and gives it the place.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; admit east 100kW; (reach east 150) && at east backup "$D/b" && at east site leave || exit 2
cp -a "$D/east" "$D/drill"; rm -f "$D"/drill/roots/mark-*; listed "$D/drill" "$NET".{5,6,7}
run_roots drill restore --live "$D/b" --cap 190kW
CACHE_DIRECTORY=$D/drill-cache bg spare "$WL" node --cluster "$D/drill" --name east01 --listen "$NET.8:0" --devices "$D/drill-devices"
[ -n "${CONTROL:-}" ] || at drill confirm --yes --no-wait --timeout 20s || exit 2
sleep 18
for _ in 1 2 3 4 5 6; do
	signal TERM site; sleep 1; run_roots site root; sleep 3
	at site hall list | grep '^east  *outside' || { at site status; exit 1; }
done
