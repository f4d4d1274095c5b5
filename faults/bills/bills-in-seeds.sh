#!/bin/bash
# In a few billing seeds, roots restart, lose their files or are restored, and a bill is then off. It needs Go, and runs the source and not $WL.
# A change to the simulator may shift what a seed plays. Right: the bills pass the seeds' checks.
cd "$(dirname "$0")/../.." || exit 2
go test ./internal/verify/sim -run 'BillingSeeds/^(471|615|714|745|774|783|976|1089)$' -billing.count 1200
