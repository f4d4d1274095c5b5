#!/bin/bash
# A site's roots are restored from a backup. Its hall and every link are sound.
# Right (C26, H11): the site keeps its first leader, and warns of no root. CONTROL=1 restarts the roots instead.
# Wrong: it holds needless elections, and then says that sound roots answer slowly and that their network should be checked.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 190kW; cluster a 1; admit a 80kW; (reach a 190 20) && at site backup "$D/bk" || exit 2
signal KILL site; sleep 3
if [[ -n ${CONTROL:-} ]]; then run_roots site root; else rm -rf "$D"/site-data-?; run_roots site restore --live "$D/bk" --cap 190kW; at site confirm --yes || exit 2; fi
sleep 6; at site status | tee "$D/status"; grep -hi 'lead' "$D"/site?.log | sort; ! grep -q root_slow "$D/status"
