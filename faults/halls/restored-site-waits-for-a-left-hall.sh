#!/bin/bash
# A hall leaves. The site is then backed up and restored.
# Right: the other hall borrows again, and the first one's base stays reserved. CONTROL=1 does not restore.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 250kW; cluster east 1; cluster west 2; sleep 3; admit east 100kW; admit west 100kW
at east site leave && at site backup "$D/b" || exit 2
[ -n "${CONTROL:-}" ] || { restore site "$D/b" 250kW; at site confirm --yes --no-wait || exit 2; sleep 8; }
reach west 150 25; reach east 100; at site hall list; ! at site status | grep ^warning
