#!/bin/bash
# A circuit of three redfish nodes is lowered. One of them answers but hears no cut, and keeps its setting.
# Right: the other two make room within 5 s. Wrong: their second cuts come after their first slow writes, and the circuit is still 401 W over.
# The seed plays this story only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 140000005006
