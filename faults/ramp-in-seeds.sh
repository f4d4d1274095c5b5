#!/bin/bash
# Under `ramp set`, floors change and nodes move while managers and links fail. In a few such seeds, that moves the draw by the size of a change of floors.
# The first six have been mended or have shifted.
# A change to the simulator may shift what a seed plays. Right: the draw stays where it was.
. "$(dirname "$0")/simlib.sh"
seeds 2000000002540 2000000006768 2000000009125 2000000005208 2000000010413 2000000010452 2000000001380 2000000006982 2000000008483 2000000009600
