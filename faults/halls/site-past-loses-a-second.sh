#!/bin/bash
# An urgent job passes back and forth between two halls under a limit at the site, whose leader is then killed.
# Right: the site's record has a peak at the limit, no second over it, and next to none unmeasured.
source "$(dirname "$0")/../lib/sitelib.sh"
site 320kW; cluster east 1; cluster west 2; admit east 100kW; admit west 100kW
at site limit add dr 300kW --from +5s >/dev/null || exit 2; sleep 5
for hall in east west east west east west east west; do at $hall job start j "${hall}[01-64]" --priority high; reach $hall 190; at $hall job end j; done >/dev/null
leader=PID_site$(at site root list | awk '$3 == "leader" { print $1 }'); kill -KILL "${!leader}"; sleep 6
at site limit show dr --json | python3 -c 'import json, sys; p = json.load(sys.stdin)["periods"][0]; print(p)
sys.exit(not (297000 < p["peak_w"] < 301500 and p["over_s"] == 0 and p["unmeasured_s"] < 1 and p["energy_j"] > 6 * 290000))'
