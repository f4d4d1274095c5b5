#!/bin/bash
# The faults are those of rolled-back-roots-blame-manager. The operator then accepts the loss, as `root list` says.
# Right (S10, S11): the nodes get their watts. CONTROL=1 adds no root, and accepts nothing.
# Wrong: the option does nothing, and all nodes stay at their floors.
source "$(dirname "$0")/../lib/lib.sh"
start() { for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
CAP=150kW roots; cd "$D" || exit 2; sleep 1; halt; mkdir image; cp -a c data-? image; start; sleep 4
[ -n "${CONTROL:-}" ] || { copy admin; wl root add "$NET.4" --cluster admin >/dev/null || exit 2; root 4 --cluster admin; sleep 5; wl root remove 4 --cluster admin >/dev/null || exit 2; }
sleep 1; halt; rebooted; rm -r c data-?; mv image/* .; start; sleep 5; try root list
[ -n "${CONTROL:-}" ] || { stop root2; root 2 --accept-loss --cap 150kW; confirm; }
for _ in {1..40}; do sleep 1; s=$(sum); ((s > 145000)) && break; done
echo "settings of $s W; the floors are 76800 W"; ((s > 145000 && s <= 150000))
