#!/bin/bash
# A utility's event takes 20% off a cap of 150kW. An operator raises the cap to 190kW, and is told that the limit still holds. The utility then deepens its cut to 25%.
# Right (L7, L9; limits.md on what `--less` is taken off: "`limit set` keeps that figure unless it is given another"): the limit falls from 120kW to 112.5kW.
# Wrong: it is taken off the new cap, so the deeper cut raises the limit, and the settings, to 142.5kW. CONTROL=1 leaves the cap alone.
export CAP=190kW
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; wl cap set 150kW && wl token create utility --role grid --out "$D/grid.token" || exit 2
wl limit add dr --less 20% --token-file "$D/grid.token" || exit 2
[[ -n ${CONTROL:-} ]] || wl cap set 190kW || exit 2
before=$(sum); try limit set dr --less 25% --token-file "$D/grid.token"
sleep 2; after=$(sum); echo "the settings went from $before to $after W"
((after <= 112500))
