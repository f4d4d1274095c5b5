#!/bin/bash
# Nodes have `reclaim_after: never`, as real ones do. Sixteen devices were stuck, are mended, and are on trial while their job idles. Their agents hang, and then the manager is replaced.
# Right (reuse, and a true `status`): their range is reserved once, so the cap stays enforced, and the others keep their 1.67kW. CONTROL=1 leaves the takeover out.
# Wrong: the roots set the range aside, and the new manager holds it too. The others fall to their floors, and "the nodes may take 137.6kW", though 107.2kW is the most.
# shellcheck source=/dev/null disable=SC2034,SC2154
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n14,1.2kW\n300,1.2kW\n' >"$D/trace"
CAP=130kW; roots --device inband --reclaim-after never; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
sleep 5; bg second "$WL" manager --id 2 --listen "$NET.11:0"; wl device hold 'n[01-16]' 3.1kW; sleep 10; wl device release 'n[01-16]'; sleep 10
kill -STOP "$PID_stuck"; sleep 6; before=$(sum); ((before > 98000)) || exit 2
[ -n "${CONTROL:-}" ] || crash manager
sleep 12; try status; s=$(sum); echo "the settings were $before W, and are $s W"
((s > before - 4000)) && [ "$(wl status --json | jq -r .standing)" = enforced ]
