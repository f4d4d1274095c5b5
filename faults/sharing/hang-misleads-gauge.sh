#!/bin/bash
# In this seed a node on a slow device hangs past its deadline, and wakes just as its job begins.
# Right: it climbs to its share. It stayed 20 W above its floor for as long as the seed ran.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 450000000588
