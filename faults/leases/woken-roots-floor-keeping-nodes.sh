#!/bin/bash
# All 128 nodes have `when_cut_off: keep` and steady demand. A full rack lies across their two enclaves. All roots are paused for 8 s, up to eight times.
# Right (C22): losing all roots moves no watt, nor does their return. CONTROL=1 pauses only one root.
# Wrong: when the roots return, whole jobs are now and then cut to their floors for a second or two, though no limit has changed.
# shellcheck source=/dev/null disable=SC2154
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=280kW roots --device "${DEVICE:-bmc}" --enclave-size 64 --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 3
wl job start k 'n[097-128]' --priority low && wl circuit add rack 'n[033-080]' 100kW || exit 2
sleep 10; (($(sum) > 277000)) || exit 2
paused=("$PID_root1"); [ -n "${CONTROL:-}" ] || paused+=("$PID_root2" "$PID_root3")
for _ in $(seq 8); do
	kill -STOP "${paused[@]}"; sleep 8; before=$(sum); kill -CONT "${paused[@]}"
	least=$(for ((end = SECONDS + 7; SECONDS < end; )); do wl device show --json | jq 'map(.setting_w) | add'; sleep 0.1; done | sort -n | head -1)
	echo "the settings were $before W, and then as little as $least W"; ((least >= 268000)) || exit 1
done
