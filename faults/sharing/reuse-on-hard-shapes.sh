#!/bin/bash
# Short jobs that start light, HPL's plateau, and a job with quick dips, with no fault. Right: `reuse` holds on each. 541ef50 breaks it on all.
. "$(dirname "$0")/../lib/simlib.sh"
for name in light-starts linpack collapse-inband collapse-bmc; do score "scenarios/hard/$name.yaml"; [ "$(figure reuse)" = held ] || exit 1; done
