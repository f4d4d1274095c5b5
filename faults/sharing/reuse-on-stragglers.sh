#!/bin/bash
# No fault, ideal devices. Several jobs dip together while one of them finishes its step, for a different time in each round.
# Right: `reuse` holds. The machine is owed 0.8% of the cap, where 0.55% is allowed.
. "$(dirname "$0")/../lib/simlib.sh"
score faults/sharing/reuse-on-stragglers.yaml
[ "$(figure reuse)" = held ]
