#!/bin/bash
# A site removes a hall that has yet to hear that it has left. A slower machine then takes the name of a dead node whose watts are held, and the floors pass the base.
# Right: `node off` frees that node's watts. The seed plays this story only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 300900300745
