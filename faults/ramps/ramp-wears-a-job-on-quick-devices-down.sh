#!/bin/bash
# As ramp-wears-a-steady-parallel-job-down, on inband devices.
# Right: no demand falls, so the job keeps its watts. Wrong: its settings sink towards its floors, and stay there.
DEVICE=inband exec "$(dirname "$0")/ramp-wears-a-steady-parallel-job-down.sh"
