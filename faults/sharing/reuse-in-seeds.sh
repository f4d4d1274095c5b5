#!/bin/bash
# Small drawn clusters, some after faults, in which watts stay owed for over 10 s.
# A change to the simulator may shift what a seed plays. Right: every check holds.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 6429 9248
