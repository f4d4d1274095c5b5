#!/bin/bash
# A high job on 32 nodes dips once under `ramp set 600kW/min`, and is soon back at its 3kW a node, beside a throttled low job. An operator then sets a gentler ramp.
# No demand and no limit changes, yet the high job is cut back almost to its old dip, the low job gets the watts, and the high one needs half an hour to regain them.
# Right (limits.md: a node that has dipped "rises by its even part of the rate"; C11): it keeps what it has regained. CONTROL=1 sets the same rate again.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3kW\n9,1.3kW\n11,3kW\n600,3kW\n' >"$D/trace"
CAP=150kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg high "$WL" node --name 'n[01-32]' --listen "$NET.20:0" --trace "$D/trace"; bg low "$WL" node --name 'n[33-64]' --listen "$NET.21:0" --demand 3.1kW; sleep 3
high() { wl device show 'n[01-32]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)) // 32)'; }
{ wl job start urgent 'n[01-32]' --priority high && wl job start filler 'n[33-64]' --priority low && wl ramp set 600kW/min; } >/dev/null || exit 2
sleep 25; before=$(high); ((before >= 2900)) || exit 2
rate=3kW/min; [ -z "${CONTROL:-}" ] || rate=600kW/min
wl ramp set $rate >/dev/null || exit 2; sleep 12; after=$(high)
echo "the high job had $before W a node, and has $after W"; wl job list; wl why urgent; ((after >= 2900))
