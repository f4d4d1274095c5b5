#!/bin/bash
# Demands that drift steeply, wander, or swing in step with the sensor, with no fault. Right: `reuse` holds on each.
. "$(dirname "$0")/../lib/simlib.sh"
for name in steep-drift wander in-step; do score "scenarios/hard/$name.yaml"; [ "$(figure reuse)" = held ] || exit 1; done
