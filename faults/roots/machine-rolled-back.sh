#!/bin/bash
# A lowering from 190kW to 100kW is saved on roots 1 and 2 while root 3 is down. The site loses power. Root 2's machine comes back from an earlier
# image (data and mark, in place), and root 1 is slow to return. Roots 2 and 3 go on under 190kW, and root 1's whole copy is overwritten when it returns.
# Right: one disk of three was rolled back, so the lowering survives; the roots may wait for root 1. CONTROL=1 rolls nothing back.
. "$(dirname "$0")/../lib/lib.sh"
others() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
CAP=190kW; roots; others; sleep 3; mark=$D/c/roots/mark-2
kill -STOP "$PID_root2"; cp -a "$D/data-2" "$D/image"; cp "$mark" "$D/image-mark" 2>/dev/null; kill -CONT "$PID_root2"; sleep 1
stop root3; sleep 1; wl cap set 100kW || exit 2
{ kill -9 "$PID_root1" "$PID_root2" "$PID_manager" "$PID_agent"; wait; } 2>/dev/null; rm -r "${D:?}/dev"; rebooted
[ -n "$CONTROL" ] || { cat "$D/image/root.db" >"$D/data-2/root.db"; [ ! -e "$mark" ] || cat "$D/image-mark" >"$mark"; }
root 2; root 3; others; sleep 12
without=$(sum); echo "without root 1: settings of $without W"
root 1; sleep 8; wl root list; wl status | grep -E '^(cap|warning)'; echo "with root 1: settings of $(sum) W"
((without <= 100000)) && wl cap --json | grep -q '"cap_w":100000'
