#!/bin/bash
# A healthy meter reads 10 kW, with a fallback of 200 kW. An operator previews a limit of 380 kW that starts in 40 s, while the nodes draw 320 kW.
# Right: the preview says what then happens, which is that nobody loses. Wrong: it counts the reading without the limit and the fallback with it, and blames the limit for a loss of 44%.
# CONTROL=1 gives the load no fallback.
export NODES='n[001-128]' CAP=390kW
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; terms=(--ttl 30s --fallback 200kW); [ "$CONTROL" ] && terms=()
wl load set cooling 10kW "${terms[@]}" >/dev/null || exit 2
while sleep 1; do wl load set cooling 10kW --no-wait; done >/dev/null 2>&1 &
sleep 2; try limit add dr 380kW --from +40s --for 1h --dry-run
foretold=$(wl limit add dr 380kW --from +40s --for 1h --dry-run --json | jq -e .preview.draw_after_w) || exit 2
wl limit add dr 380kW --from +40s --for 1h >/dev/null || exit 2
sleep 45; draw=$(wl status --json | jq -e .draw_w) || exit 2
echo "the preview gave $foretold W under the limit, and the machine draws $draw W under it"
((foretold > draw * 95 / 100))
