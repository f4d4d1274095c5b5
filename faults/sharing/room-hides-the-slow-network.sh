#!/bin/bash
# The network for slow devices plays its exercises as a manager uses it, with room for parallel jobs.
# Right: it loses at most 0.95 of what an untrained one does, as in 0.4.0. That is a score, and no promise. Wrong: it loses 0.956.
go test -count=1 ./internal/verify/train -slow.room -run TestTheShippedNetworksLoseLessThanUntrainedOnes
