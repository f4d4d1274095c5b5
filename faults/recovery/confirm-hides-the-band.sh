#!/bin/bash
# A ramp has a band of 80 kW when the backup is taken. The band is then ended, and a restore brings it back.
# Right: `confirm` shows the band that it asks the admin to trust. Wrong: it shows the ramp with no band, exactly as it should be today, and the lost tightening is confirmed unseen.
# CONTROL=1 has no band in the backup.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; band=(--band 80kW); [ "$CONTROL" ] && band=()
{ wl ramp set 10kW/min "${band[@]}" --no-wait && wl backup "$D/backup" && wl ramp set 10kW/min --no-wait; } >/dev/null || exit 2
for n in 1 2 3; do stop "root$n"; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/backup" --id $n --data "$D/data-$n" --cap 200kW; done
shown=$(wl confirm --dry-run --timeout 40s | grep '^ramp') && kept=$(wl ramp) || exit 2
echo "confirm shows: $shown"; echo "the roots have: $kept"
[ "$(grep -c 80kW <<<"$shown")" = "$(grep -c 80kW <<<"$kept")" ]
