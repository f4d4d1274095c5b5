#!/bin/bash
# A hall is restored from its backup, and confirmed a few seconds later. The site's roots and the link are sound throughout.
# Right (as in site-restore-blames-its-roots): the site keeps its leader, and blames none of its roots. CONTROL=1 only restarts the hall's roots.
# Wrong: the hall's first summary says that the site has not answered, though it was never asked. The site changes its leader, and warns that the old one is slow.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 290kW; cluster east 1; admit east 100kW; at east backup "$D/backup" || exit 2; sleep 3
if [ -n "${CONTROL:-}" ]; then signal KILL east; sleep 15; run_roots east root; else restore east "$D/backup" 190kW; sleep 3; at east confirm --yes >/dev/null; fi
sleep 25; at site history; at site status | tee "$D/status"; ! grep -q root_slow "$D/status"
