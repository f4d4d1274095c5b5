#!/bin/bash
# The cap goes from 200kW to 150kW after a backup, which is then restored with no --cap. Before a cap is named, the operator repeats
# a lost `limit add dr --less 20%`, and then confirms with today's cap. The cut is taken off the backup's cap, so the limit is 160kW
# and cuts nothing. Right: it is refused until a cap is named, as `cap lower` is, or is 120kW. CONTROL=1 names the cap in the restore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; wl backup "$D/b" >/dev/null && wl cap set 150kW >/dev/null && wl limit add dr --less 20% --for 1h || exit 2
for n in 1 2 3; do stop "root$n"; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" ${CONTROL:+--cap 150kW}; done
wl cap --timeout 30s || exit 2
wl limit add dr --less 20% --for 1h --no-wait; [ $? != 1 ] || exit 0
wl confirm --yes --no-wait --cap 150kW --feed 200kW || exit 2
until (($(sum) > 100000 && SECONDS > 15)); do ((SECONDS < 60)) || exit 2; sleep 0.5; done
sleep 3; wl limit list; echo "the settings come to $(sum) W"; (($(sum) <= 120000))
