#!/bin/bash
# A job dips every 7 s, within a ramp's band. It needs Go, and runs the source and not $WL.
# Right: at most 0.5% more is misplaced than with no ramp.
cd "$(dirname "$0")/../.." || exit 2
go test ./internal/verify/sim -run '^TestSwingsWithinABand'
