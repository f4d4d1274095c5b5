#!/bin/bash
# On redfish devices, drawn faults and requests cost some nodes the writes of their first minute. The cluster is then healthy.
# Right: `reuse` holds. Wrong: in about 1 seed in 25, a node waits too long for its watts. The seeds play these stories only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
go run ./cmd/simulate seeds --first 140000000000 --count 200 --failures 1
