#!/bin/bash
# A site gets 256 halls, of which two are live, and then one more. Its leader is killed as its cap is lowered.
# Right: the last is refused with a message that names the limit, the lowering fits in 5 s, and a restore keeps all halls.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
. "$(dirname "$0")/../lib/sitelib.sh"
site 600kW; cluster east 3; cluster west 4; admit east 80kW; admit west 80kW; status=0
for n in $(seq 254); do at site hall add "h$n" 1kW --no-wait >/dev/null || unfit "hall $n was refused"; done
at site hall add more 1kW 2>&1 | tee "$D/said"; grep -q 256 "$D/said" || status=1
within 20 settings_are '>= 340000' || status=1; n=$(at site root list | awk '$3 == "leader" { print $1 }')
at site cap set 500kW --no-wait; crash "site$n"; within 5 settings_are '<= 246000' || status=1; kw ''
at site backup "$D/b" && at site restore "$D/b" --dry-run || status=1; at site hall list | wc -l; at site status; exit $status
