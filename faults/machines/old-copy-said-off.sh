#!/bin/bash
# Eight machines are copied whole, and the copies run an agent of 0.3.0 ($RELEASED), as in copy-with-old-agent. They run throughout.
# Right (C20, C24): `status` says that they run, and `node off --spare` is refused. Wrong: they are "no longer heard", and it is saved and enforced. CONTROL=1: the copies are new.
. "$(dirname "$0")/../lib/lib.sh"
copy=$RELEASED; [ -z "$CONTROL" ] || copy=$WL
CAP=120kW; up; cp -a "$D/dev" "$D/copies"
WATTLEASE_DEVICES=$D/copies bg copies "$copy" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW; sleep 12
wl status | grep node_twins | tee "$D/said"; [ -s "$D/said" ] || exit 2
wl node off --spare 'n[01-08]' --timeout 15s; code=$?; echo "[exit $code]"
((code == 1)) && ! grep -q 'no longer heard' "$D/said"
