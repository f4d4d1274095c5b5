#!/bin/bash
# Sixteen idle devices of hall a are quarantined, so it needs 107kW where its base is 80kW. The site, whose cap is 240kW, is restored and confirmed.
# Right (halls.md: it lends once it has heard every base): hall b is lent watts again, as before the restore. CONTROL=1 lets the devices obey.
# Wrong: the site lends nothing for as long as the quarantine lasts, which no time ends.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
sixteen() { bg sixteen "$WL" node --cluster "$D/a" --name 'a[01-16]' --listen "$NET.16:7401" --demand "$1"; }
site 240kW; cluster b 2
wl init "$D/a" --nodes 'a[01-64]' --cap 190kW --roots "$NET.11,$NET.12,$NET.13" --device inband >/dev/null; create_roots a || exit 2
bg amanager "$WL" manager --cluster "$D/a" --id 1 --listen "$NET.14:0"; bg rest "$WL" node --cluster "$D/a" --name 'a[17-64]' --listen "$NET.15:0" --demand 3kW; sixteen 3kW
sleep 4; admit a 80kW; admit b 80kW; (reach b 120 30) && at site backup "$D/backup" || exit 2
[ -n "${CONTROL:-}" ] || wl device hold 'a[01-16]' 3.1kW >/dev/null; sleep 6; stop sixteen; sixteen 1kW
[ -n "${CONTROL:-}" ] || within 30 status_is 'any(.warnings[]?; .code == "devices_on_trial")' --cluster "$D/a" || exit 2
restore site "$D/backup" 240kW; at site confirm --yes >/dev/null || exit 2
lent() { (($(kw b) > 100)); }
within 60 lent; verdict=$?; at site status; exit $verdict
