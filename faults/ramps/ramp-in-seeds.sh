#!/bin/bash
# Under `ramp set`, floors change while a manager fails. In a few such seeds, that moves the draw by the size of a change of floors.
# A change to the simulator may shift what a seed plays. Right: the draw stays where it was.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 2000000006982 2000000010403
