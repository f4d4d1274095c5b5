#!/bin/bash
# Nodes with the real guard go through the simulator's storms, and are then left in good health.
# Right: `reuse` holds. Wrong: in a few seeds of 100, watts stay unused or owed for over 10 s.
. "$(dirname "$0")/../lib/simlib.sh"
go run ./cmd/simulate seeds --first 480000000000 --count 300
