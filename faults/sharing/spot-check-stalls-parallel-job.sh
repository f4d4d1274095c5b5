#!/bin/bash
# No fault, bmc devices. A high-priority parallel job has gone from 3kW a node to a steady 2.4kW. The cap is twice lowered by 0.7%, which a low job can pay many times over.
# Right (C6, C24): the job is not short of a third of its watts for over 10 s, a second and the devices' 3.5 s. CONTROL=1 lowers nothing.
# Wrong: the spot check has its nodes wait for each other, so they read as wanting less. It sinks to about 1.5kW and a fifth of its speed, while the low job has the watts.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2317
. "$(dirname "$0")/../lib/synclib.sh"; FROM=12
[ -n "${CONTROL:-}" ] || EVENTS='{"at": "14s", "do": "set_cap", "cap": "298kW"}, {"at": "26s", "do": "set_cap", "cap": "296kW"}'
lower() {
	parallel "${DEVICE:-bmc}" 300kW 48 64 '"power": [["0s", 3000], ["5s", 2400]], "sync": "200ms", "wait": 1300' '{"id": "filler", "nodes": "n[0065-0128]", "power": 3100, "priority": "low"}'
	((starved <= 15))
}
thrice lower
