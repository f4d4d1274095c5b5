#!/bin/bash
# Sixteen of a hall's 64 nodes have `when_cut_off: keep`, and run a high job. The hall's roots are down for 10 s, and nobody else wants the site's watts.
# Right (C22, H1): losing all roots moves no watt of those nodes, nor does the roots' return. LAST=64 lets all keep their settings. CONTROL=1 joins no site.
# Wrong: they keep their settings through the outage, and are cut nearly to their floors when the roots return.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
kept() { wl device show 'a[01-16]' --json | jq '[.[].setting_w] | add / 1000 | round'; }
site 300kW; cluster a 1 --device "${DEVICE:-bmc}"; sleep 3; [[ -n ${CONTROL:-} ]] || admit a 80kW
at a node set "a[01-${LAST:-16}]" --when-cut-off keep && at a job start j 'a[01-16]' --priority high && (reach a 190 40) || exit 2
sleep 3; signal KILL a; sleep 10; before=$(kept)
for ((end = SECONDS + 10; SECONDS < end; )); do kept; done >"$D/seen" & watcher=$!
run_roots a root; wait $watcher; least=$(sort -n "$D/seen" | head -1)
echo "the nodes that keep their settings had ${before}kW, and then as little as ${least}kW"; ((least >= before - 3))
