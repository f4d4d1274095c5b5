#!/bin/bash
# A copy is kept of root 1's disk. A fourth root is added and removed. Then all disks are lost, and the admin goes on from that copy with --accept-loss. The managers keep running.
# Right (roots.md, "After most disks are lost"): the roots lead, and the recovery can be confirmed. CONTROL=1 changes no root.
# Wrong: the roots save the recovery, and then take themselves for a fork and withdraw for good. All nodes stay at their floors.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
NODES="n[00001-${SIZE:-09600}]" CAP=${CAP:-20MW} roots; agent "n[00001-00064]"
for m in $(seq "${MANAGERS:-12}"); do bg "m$m" "$WL" manager --id "$m" --listen "$NET.$((100 + m)):0"; done; sleep 3
wl backup "$D/b" >/dev/null; stop root1; cp -a "$D/data-1" "$D/old"; root 1; sleep 2
[ -n "${CONTROL:-}" ] || { wl root add "$NET.4" >/dev/null || exit 2; root 4; sleep 4; wl root remove 4 >/dev/null || exit 2; sleep 2; }
for n in 1 2 3; do stop root$n; done; rebooted; rm -r "$D"/data-?; mv "$D/old" "$D/data-1"
root 2; root 3; root 1 --accept-loss --cap "${CAP:-20MW}"
sleep 4; try root list; wl confirm --yes --timeout 3s
