#!/bin/bash
# On a machine of five nodes, one turns idle while another is throttled.
# Right: `reuse` holds. Wrong: after 12 s the idle one still has 46 W above its floor, and 61 W are unused. The seed plays this story only until the simulator's draws change.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 8842427
