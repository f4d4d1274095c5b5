#!/usr/bin/env bash
# Right: a scenario with a meter, steady jobs and no fault keeps `feed` on any device.
# Wrong: on `redfish` in the simulator, time zero waits for the first reading, but not for its cut to settle. The first 7 s are up to 5.5kW over the cap.
source "$(dirname "$0")/../lib/simlib.sh"
file=$(mktemp); trap 'rm "$file"' EXIT
cat >"$file" <<'END'
duration: 20s
machine:
  {nodes: 128, cap: 330kW, enclave_size: 64, nodes_per_process: 32, device: redfish,
   meter: {sample: 1s, late: 3s, error: 0.01, other_most: 60kW, other_rise: 6kW, other: [[0s, 30kW]]}}
jobs:
  - {id: first, nodes: "n[0001-0064]", power: 2.2kW, priority: high}
  - {id: rest, nodes: "n[0065-0128]", power: 3.1kW, priority: low}
END
score "$file"; [ "$(figure feed)" = held ]
