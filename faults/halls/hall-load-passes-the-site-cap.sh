#!/usr/bin/env bash
# A hall's own load rises past what the site's cap leaves above the bases. It must be refused, or come off that hall's nodes, as it does while the site is silent.
# The bug: the hall said "enforced" and gave no warning, while the nodes kept both bases and the feed had 40kW more than the site's cap.
source "$(dirname "$0")/../lib/sitelib.sh"
site 260kW; cluster east 1; cluster west 2; admit east 120kW; admit west 120kW; reach east 130 20
at east load set chiller 60kW; [ $? != 1 ] || exit 0
within 12 settings_are '<= 200000' && exit
kw ''; at east status; at site status; exit 1
