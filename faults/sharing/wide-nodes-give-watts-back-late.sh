#!/usr/bin/env bash
# Nodes with a range of 300W to 10kW run a steady job, which drops from 8kW to 1.5kW beside a throttled one. Nothing fails.
# Right: `reuse` holds, as it does under 0.5.0.
# Wrong: the machine stays owed over 0.5% of the cap for 13 to 16 s after the drop.
source "$(dirname "$0")/../lib/simlib.sh"
file=$(mktemp); trap 'rm "$file"' EXIT
cat >"$file" <<'END'
duration: 130s
machine: {nodes: 128, cap: 600kW, enclave_size: 64, nodes_per_process: 32, device: inband, min: 300W, max: 10kW, idle: 300W}
jobs:
  - {id: steps, nodes: "n[0001-0064]", power: [[0s, 600W], [40s, 8kW], [90s, 1.5kW]], priority: high}
  - {id: rest, nodes: "n[0065-0128]", power: 10kW, priority: low}
END
score "$file"; [ "$(figure reuse)" = held ]
