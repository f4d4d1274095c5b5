#!/bin/bash
# 64 nodes have leases of 3.1kW when their agent is paused and their manager dies. Their maximum is lowered to 1.6kW, which cannot reach them.
# `node list` then gives them as silent with a setting of 1.6kW, while their devices still have 3.1kW.
# Right (api.md: a silent node's setting_w "is the most that it may have"): never under the device's. CONTROL=1 leaves the manager alone.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; bg second "$WL" manager --id 2 --listen "$NET.11:0"; sleep 2
# shellcheck disable=SC2154
kill -STOP "$PID_agent"; wl node set "$NODES" --max 1.6kW --no-wait >/dev/null || exit 2
# shellcheck disable=SC2154
[ -n "${CONTROL:-}" ] || crash manager
for _ in {1..10}; do
	sleep 0.2; { wl node list n01 --json; wl device show n01 --json | tr -d '\n'; } | python3 -c '
import json, sys
listed, device = (json.loads(line)[0] for line in sys.stdin); print(listed["state"], "at", listed["setting_w"], "W; the device has", device["setting_w"], "W")
sys.exit(listed["state"] == "silent" and listed["setting_w"] < device["setting_w"])' || exit 1
done
