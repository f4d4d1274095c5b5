#!/bin/bash
# A device ignores its grants and is mended, but then nothing tests it: its job is idle, or its circuit has no room.
# Right: `reuse` holds. Wrong: its range stays reserved for up to 5 minutes, and higher floors wait for it. The seeds play these stories only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 420 935 480000001047 480000001130 480000001161 480000001178 480000001370
