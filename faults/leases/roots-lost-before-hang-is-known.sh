#!/bin/bash
# A node with a hold hangs, the cap is lowered, and the roots are lost before they know that its watts are stuck.
# Right: the other nodes are cut for them within the 5 s.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 400771001607 || exit
go test -count=1 ./internal/verify/sim -run 'RootsAreLostBeforeAHangIsKnown'
