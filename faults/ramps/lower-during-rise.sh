#!/bin/bash
# The cap is on its way up from 100kW to 190kW at 1kW a minute, so the machine is at about 100kW. The utility asks for less: `cap lower 10kW --ramp 600kW/min`.
# That replaces the slow ramp with a fast one, and RAISES the machine to about 160kW within seconds. With PLAIN=1 there is no --ramp: "enforced" at once, and nothing is shed.
# Right: a lowering never raises the machine; and it sheds, is refused, or says that the ramp holds the machine lower already. CONTROL=1: the cap is 100kW, with no rise under way.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; up --feed 200kW
[ -n "$CONTROL" ] || wl cap set 190kW --ramp 1kW/min || exit 2
sleep 3; before=$(sum); flags=(--ramp 600kW/min); [ -z "$PLAIN" ] || flags=()
try cap lower 10kW "${flags[@]}" --dry-run; try cap lower 10kW "${flags[@]}" | tee "$D/said"; sleep 15
after=$(sum); wl status | grep -E '^(cap|ceiling|limit)'; echo "settings of $before W before, and $after W after"
((after < before - 9000)) || { ((after < before + 1000)) && { ! grep -qF '[exit 0]' "$D/said" || sed 1d "$D/said" | grep -qiE 'note:.*(ramp|ceiling)'; }; }
