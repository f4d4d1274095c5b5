#!/bin/bash
# As ramp-wears-a-steady-parallel-job-down, on ideal devices, whose readings are of an instant.
# Right: no demand falls, so the job keeps its watts. Wrong: one reading finds most of its nodes at a barrier, and they are held there.
DEVICE=ideal exec "$(dirname "$0")/ramp-wears-a-steady-parallel-job-down.sh"
