#!/bin/bash
# A hall's restore is rehearsed on other roots, and confirmed. The site turns it away. Then the site is restored, and hears the rehearsal first. A short pause of the true hall makes sure of that order.
# Right (halls.md: a rehearsal "takes a hall's place only if it lists one of the hall's present roots"): the true hall borrows again. CONTROL=1 does not confirm the rehearsal.
# Wrong: the rehearsal takes the hall's place, and the true hall is left alone with its base.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; admit east 100kW; (reach east 150) && at east backup "$D/b" || exit 2
cp -a "$D/east" "$D/drill"; rm -f "$D"/drill/roots/mark-*; listed "$D/drill" "$NET".{5,6,7}
run_roots drill restore --live "$D/b" --cap 190kW
CACHE_DIRECTORY=$D/drill-cache bg spare "$WL" node --cluster "$D/drill" --name east01 --listen "$NET.8:0" --devices "$D/drill-devices"
[ -n "${CONTROL:-}" ] || at drill confirm --yes --no-wait --timeout 20s || exit 2
sleep 18; (reach east 150) && at site backup "$D/site-backup" || exit 2
signal STOP east; restore site "$D/site-backup" 150kW; sleep 2; signal CONT east
at site confirm --yes --no-wait || exit 2
sleep 10; reach east 150 25
