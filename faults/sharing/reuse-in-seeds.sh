#!/bin/bash
# Two clusters of four nodes with poor sensors, in which watts once stayed unused for over 10 s. The simulator's seeds found them.
# It needs Go, and runs the source and not $WL. Right: every check holds.
cd "$(dirname "$0")/../.." || exit 2
go test ./internal/verify/sim -run FourNodesWithPoorSensors
