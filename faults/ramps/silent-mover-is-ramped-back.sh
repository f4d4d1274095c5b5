#!/bin/bash
# Under a ramp, an enclave is split, and one of the nodes that move is cut off for 2 s. Its lease does not run out. In the second seed, `bmc` nodes move twice.
# Right (journal/band.md): the draw stays as it is. The seeds play these stories only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 2000900360234 2000900400316
