#!/bin/bash
# The site's answers to a hall are lost while it leaves. The site hears that it has left, so `hall remove` needs no --force. The link is then mended.
# Right (C9, H9): a cut costs only time, so the leaving ends.
# Wrong: the hall waits for ever, warns that "the site has not heard that this hall is leaving", and refuses any cap above its old base. CONTROL=1 mends the link first.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
table=leaving${NET//./_}
site 300kW; cluster east 1; sleep 2; admit east 100kW; reach east 190
nft "add table ip $table; add chain ip $table input { type filter hook input priority 0; }; add rule ip $table input ip saddr $NET.1-$NET.3 ip daddr $NET.11-$NET.13 drop" || exit 2
at east site leave --wait 6s
[[ -z ${CONTROL:-} ]] || { nft flush table ip "$table"; sleep 2; }
at site hall remove east; removed=$?
nft delete table ip "$table"; ((removed == 0)) || exit 2
sleep 10; at east status | grep -E '^(cap|site|pending|warning)'
at east cap set 150kW && at east status --json | jq -e '.site == null'
