#!/bin/bash
# Every node of hall a keeps its setting. The link to it fails, and the site is restored. As halls.md says of a hall that cannot answer, it is removed and added again with its base.
# Right: all settings fit the site's cap of 320kW, or the site does not call it enforced. CONTROL=1 gives hall a no hold.
# Wrong: hall a keeps 160kW and b is lent the same watts, so they have 350kW. Under 0.5.0, hall a went down to its base.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 320kW; cluster a 1 --when-cut-off "$([ -n "${CONTROL:-}" ] && echo floor || echo keep)"; cluster b 2; sleep 2
admit a 90kW; admit b 90kW
(reach a 160 30; reach b 160 30) && at site backup "$D/backup" || exit 2
nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip saddr $NET.11-$NET.13 ip daddr $NET.1-$NET.3 meta l4proto udp drop" || exit 2
restore site "$D/backup" 320kW; sleep 6; try hall remove a --force --cluster "$D/site" --no-wait
try hall add a 90kW --cluster "$D/site" --no-wait; try confirm --yes --cluster "$D/site" --wait 20s; sleep 12
at site status | tee "$D/status"; echo "a has $(kw a)kW and b $(kw b)kW"
settings_are '<= 320000' || ! grep -q '^cap.*, enforced' "$D/status"
