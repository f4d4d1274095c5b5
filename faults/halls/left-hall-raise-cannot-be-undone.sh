#!/bin/bash
# A hall leaves with a base, and so a cap, of 100kW. The site's operator raises that base to 190kW by mistake, and sets it back.
# Right: that is accepted, as the hall never heard of the raise, and a cap of 150kW is then accepted too. CONTROL=1 leaves the raise out.
# Wrong: it is refused, since the hall "may go on drawing 190 kW", and so is every cap under that.
source "$(dirname "$0")/../lib/sitelib.sh"
site 200kW; cluster east 1; admit east 100kW; (reach east 190) || exit 2
at east site leave || exit 2
[ -n "$CONTROL" ] || at site hall base east 190kW || exit 0
at site hall base east 100kW && at site cap set 150kW
