#!/bin/bash
# No fault, bmc devices, far under the cap. A parallel job wants a steady 2.6kW a node, with 2% of noise, and has that when `ramp set 6kW/min` comes.
# Right: no demand falls, so 90 s later its nodes still have 2.5kW. Wrong: their settings sink to about 2.3kW and stay there. CONTROL=1 sets no ramp, and DEVICE names other devices.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
printf '%s\n' 'duration: 150s' "machine: {nodes: 64, cap: 198kW, enclave_size: 64, nodes_per_process: 32, device: ${DEVICE:-bmc}}" jobs: \
	"- {id: a, nodes: 'n[0001-0032]', power: 2600, spread: 0.03, noise: 0.02, sync: 200ms, wait: 1400}" "- {id: b, nodes: 'n[0033-0064]', power: 2400, priority: low}" >"$D/s.yaml"
bg lab "$WL" lab run "$D/s.yaml" --out "$D/out"
within 40 grep -qs 'to look on' "$D/lab.log" || unfit "the lab did not start"
eval "$(sed -n 's/^to look on: //p' "$D/lab.log")"
mean() { wl device show 'n[0001-0032]' --json | jq 'map(.setting_w) | add / length | floor'; }
sleep 20; (($(mean) >= 2550)) || unfit "the job lacks its watts"
[ "${CONTROL:-}" ] || wl ramp set 6kW/min >/dev/null 2>&1 || unfit "no ramp"
for _ in $(seq 9); do sleep 10; last=$(mean) || unfit "the lab has ended"; echo -n "$last "; done; echo "W a node"
# shellcheck disable=SC2154
wait "$PID_lab"; grep -E '^(work_lost_pct|floor_drops) ' "$D/lab.log"; ((last >= 2500))
