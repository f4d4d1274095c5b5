#!/bin/bash
# In a few billing seeds with restores, a short job's bill is off by up to a second's energy with no gap, or a kept record has a needless gap, or time after an end that nothing dates.
# It needs Go, and runs the source and not $WL. A change to the simulator may shift what a seed plays. Right: the bills pass the seeds' checks.
cd "$(dirname "$0")/../.." || exit 2
go test ./internal/verify/sim -run 'BillingSeeds/^(981000890|981002234|981002762|981002966)$' -billing.first 981000890 -billing.count 2077
