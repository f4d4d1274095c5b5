#!/bin/bash
# Images are taken of three roots. Root 4 is added, root 1 is removed, and a circuit is added. After a power cut the first three come back from their images, and withdraw. Root 4 then boots with a whole disk.
# Right (roots.md): withdrawn roots "accept no loss once they have heard a later disk", as roots 2 and 3 have. CONTROL=1 removes no root. HOW=empty first empties 2 and 3, as advised.
# Wrong: root 4 never speaks to root 1, which accepts the loss from its image. Roots 2 and 3 join it, so the circuit is gone.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
start() { for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
roots; cd "$D" || exit 2; sleep 1; halt; mkdir image; cp -a c data-? image; start; sleep 3; copy admin
wl root add "$NET.4" --cluster admin >/dev/null || exit 2; root 4 --cluster admin; sleep 4
[ -n "${CONTROL:-}" ] || { wl root remove "${GONE:-1}" --cluster admin >/dev/null || exit 2; sleep 4; }
wl circuit add late n01 2kW --no-wait --cluster admin || exit 2
sleep 1; halt; rebooted; rm -r c data-[123]; mv image/* .
start; sleep 4; root 4 --cluster admin; sleep 4; try root list --cluster admin
[ "${HOW:-}" != empty ] || { for n in 2 3; do stop root$n; rm -r data-$n; root $n; sleep 2; done; try root list --cluster admin; }
stop root2; root 2 --accept-loss --cap 150kW; sleep 8; try root list
if wl circuit list --timeout 3s >circuits && ! grep -q '^late' circuits; then echo "WRONG: the circuit is lost"; exit 1; fi
