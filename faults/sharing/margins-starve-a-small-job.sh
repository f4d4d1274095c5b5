#!/bin/bash
# A low job of two nodes runs beside a large noisy one on `bmc` devices, under a cap that has just room for both. It plays 12 groups of 8 seeds.
# Right: in each group its nodes draw at least 2.2kW of their 3.1kW, as in 0.4.0. That is a score, and no promise. Wrong: some groups draw less.
go test -count=1 ./internal/verify/sim -scarce.groups 12 -run TestOthersMarginsDoNotStarveASmallJob/a_large_steady_job
