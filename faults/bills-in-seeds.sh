#!/bin/bash
# In a few billing seeds, roots restart or lose their files while jobs share nodes, and a bill is then a little off. It needs Go, and runs the source and not $WL.
# A change to the simulator may shift what a seed plays. Right: the bills pass the seeds' checks.
cd "$(dirname "$0")/.." || exit 2
for seed in 16 471; do go test ./internal/verify/sim -run BillingSeeds -billing.first $seed -billing.count 1 || exit; done
