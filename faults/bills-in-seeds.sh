#!/bin/bash
# In this billing seed all roots restart, a job's end is saved before the start of its guest, and it pays for the guest's 80 ms. It needs Go, and runs the source and not $WL.
# A change to the simulator may shift what a seed plays. Right: the bills pass the seeds' checks.
cd "$(dirname "$0")/.." || exit 2
go test ./internal/verify/sim -run BillingSeeds -billing.first 471 -billing.count 1
