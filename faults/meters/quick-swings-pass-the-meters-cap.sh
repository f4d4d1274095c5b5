#!/usr/bin/env bash
# Half of the nodes swing between 3.1kW and 1.4kW every 3 s. The other loads are steady, the file is true, and nothing fails. DEVICE=gpu shows less.
# Right: `feed` holds.
# Wrong: a `bmc` sensor's mean of 1 s blurs each dip, so the nodes' lowest second is above what the meter saw. The load falls under the true other loads, and the feed passes the cap in every swing.
source "$(dirname "$0")/../lib/simlib.sh"
file=$(mktemp); trap 'rm "$file"' EXIT
cat >"$file" <<END
duration: 60s
machine:
  {nodes: 128, cap: 340kW, enclave_size: 64, nodes_per_process: 32, device: ${DEVICE:-bmc},
   meter: {sample: 1s, late: 3s, error: 0.01, other_most: 60kW, other_rise: 6kW, other: [[0s, 30kW]]}}
jobs:
  - {id: swings, nodes: "n[0001-0064]", power: [[0s, 3.1kW], [1500ms, 1.4kW]], period: 3s}
  - {id: steady, nodes: "n[0065-0128]", power: 3.1kW}
END
score "$file"; [ "$(figure feed)" = held ]
