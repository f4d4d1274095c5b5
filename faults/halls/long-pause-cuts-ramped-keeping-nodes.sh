#!/bin/bash
# Sixteen of a hall's 64 nodes have `when_cut_off: keep`, and run a high job under a ramp. The hall's roots are paused for 8 s, up to three times. Nobody else wants the site's watts.
# Right (C22, H1): losing all roots moves no watt of those nodes, nor does the roots' return. CONTROL=1 joins no site.
# Wrong: the woken leader cuts them by 40%, and they climb back only at the ramp's rate.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
kept() { wl device show 'a[01-16]' --json | jq '[.[].setting_w] | add / 1000 | round'; }
site 300kW; cluster a 1 --device inband; sleep 3; [[ -n ${CONTROL:-} ]] || admit a 80kW
at a node set 'a[01-16]' --when-cut-off keep && at a job start j 'a[01-16]' --priority high && (reach a 190 40) && at a ramp set 600kW/min || exit 2
for _ in 1 2 3; do
	sleep 5; signal STOP a; sleep 8; before=$(kept); signal CONT a
	least=$(for ((end = SECONDS + 5; SECONDS < end; )); do kept; sleep 0.1; done | sort -n | head -1)
	echo "the nodes that keep their settings had ${before}kW, and then as little as ${least}kW"; ((least >= before - 3)) || exit 1
done
