#!/bin/bash
# A backup is restored on root 3 and two new machines, of which one leads. An operator's cluster file is still the first one, and works. An admin later adds a root.
# The operator then lowers the cap.
# Right (B3, S16): the client learns the new list, and the lowering is saved. CONTROL=1 adds no root.
# Wrong: the command panics with "index out of range" as soon as it has learned the list, and saves nothing.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
roots; cd "$D" || exit 2; copy desk
desk() { CACHE_DIRECTORY=$D/desks-cache wl "$@" --cluster desk; }
wl backup b >/dev/null || exit 2; halt; rm -r data-?
listed c "$NET.4" "$NET.5" "$NET.3"
for n in 1 2 3; do bg "root$n" "$WL" restore --live b --id $n --data "data-$n" --cap 150kW; done
confirm
while [ "$(leader)" = 3 ]; do stop root3; sleep 1; root 3; sleep 2; done
desk cap >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || { wl root add "$NET.6" >/dev/null || exit 2; root 4; }; sleep 4
desk cap set 100kW --no-wait 2>&1 | head -12
wl cap | grep '^cap  *100kW'
