#!/bin/bash
# Of 128 nodes under a ramp, 32 have `when_cut_off: keep` and run a high job, in a full rack that lies across two enclaves. All roots are down for 8 s, up to eight times.
# Right (C22): losing all roots moves no watt of those nodes, nor does the roots' return. CONTROL=1 sets no ramp.
# Wrong: the high job is now and then cut for a moment when the roots return, though no limit has changed.
# shellcheck source=/dev/null disable=SC2154
NODES='n[001-128]'; source "$(dirname "$0")/../lib/lib.sh"
kept() { wl device show 'n[049-080]' --json | jq '[.[].setting_w] | add / 1000 | round'; }
CAP=300kW roots --device "${DEVICE:-inband}" --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3kW; sleep 3
wl node set 'n[049-080]' --when-cut-off keep && wl job start j 'n[049-080]' --priority high && wl circuit add rack 'n[033-096]' 150kW || exit 2
sleep 4; [ -n "${CONTROL:-}" ] || wl ramp set 1200kW/min || exit 2
for _ in $(seq 8); do
	sleep 5; kill -KILL "$PID_root1" "$PID_root2" "$PID_root3"; sleep 8; before=$(kept); ((before > 90)) || exit 2
	for n in 1 2 3; do root $n; done
	least=$(for ((end = SECONDS + 6; SECONDS < end; )); do kept; done | sort -n | head -1)
	echo "the nodes that keep their settings had ${before}kW, and then as little as ${least}kW"; ((least >= before - 4)) || exit 1
done
