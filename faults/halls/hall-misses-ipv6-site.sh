#!/bin/bash
# The site's roots have IPv6 addresses, and the hall's have IPv4 ones, on machines that have both.
# Right: the hall joins and borrows. CONTROL=1 gives the site IPv4 addresses.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
host='[::1]'; [ -z "${CONTROL:-}" ] || host=$NET.1
wl site init "$D/site" --cap 150kW --roots "$host:7461,$host:7462,$host:7463" >/dev/null && create_roots site || exit 2
cluster east 1; at site hall add east 100kW && at site hall ticket east | at east site join - --no-wait || exit 2
sleep 5; reach east 150
