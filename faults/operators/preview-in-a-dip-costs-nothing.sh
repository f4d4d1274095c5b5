#!/bin/bash
# A job draws 2.5kW a node, with dips to 1.4kW. A cap that only fits the dips is previewed during one.
# Right: the preview says what the job would lose once it draws as before.
# Wrong: it names no loser, and has no note.
source "$(dirname "$0")/../lib/lib.sh"
printf '0s,2.5kW\n12s,1.4kW\n72s,1.4kW\n' >"$D/trace.csv"
CAP=198kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace.csv"
wl job start j "$NODES" || unfit "no job"
draws() { [ "$(wl status --json | jq ".answering == 64 and .draw_w $1")" = true ]; }
within 11 draws '> 150000' || unfit "the job does not draw"
within 20 draws '< 95000' || unfit "the job does not dip"
warns() { wl cap set 110kW --dry-run 2>&1 | tee "$D/preview" | grep -q 'in a dip'; }
within 10 warns; verdict=$?
cat "$D/preview"; exit $verdict
