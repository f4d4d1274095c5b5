#!/bin/bash
# 16 of 64 devices ignore their grants and draw 3.1kW. Half of them are in a rack of 42kW.
# Right: they are named, and other nodes are cut until the machine fits its cap and the rack its limit. Nothing is called enforced
# meanwhile. Once they obey again, the others get their watts back. CONTROL=1 holds no device. REMOVE=1 also removes the held nodes.
NODES='n[01-80]'; [ -n "$REMOVE" ] || NODES='n[01-64]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots --device "${DEVICE:-ideal}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 3
wl circuit add rack 'n[09-28]' 42kW >/dev/null || exit 2
rack() { wl device show 'n[09-28]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
[ -n "$CONTROL" ] || wl device hold 'n[01-16]' 3.1kW
sleep 5; [ -z "$REMOVE" ] || { wl node remove 'n[01-16]' >/dev/null; sleep 3; }
all=$(sum) inRack=$(rack); echo "the machine draws $all W, and the rack $inRack W"
{ wl status | grep -E '^(cap|draw|warning)'; wl circuit list; } | tee "$D/said"
((all <= 140000 && inRack <= 42000)) || exit 1
[ -n "$CONTROL" ] || { (($(grep -c 'NOT in force' "$D/said") == 2)) && grep -q 'n\[01-16\].*devices_departing' "$D/said"; } || exit 1
wl device release; sleep 14; all=$(sum); echo "after the release: $all W"
wl status | grep '^cap.*, enforced' && ((all > 137000 && all <= 140000))
