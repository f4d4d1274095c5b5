#!/bin/bash
# A device ignores its grants and is mended, but then nothing tests it: its job is idle, or its circuit has no room.
# Right: `reuse` holds. Wrong: its range stays reserved, and higher floors and caps with no room for it wait. The seeds play these stories only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 8 33 88 420 935 1420 1502 1630 2146 480000001047 480000001130 480000001161 480000001178 480000001370
