#!/bin/bash
# Under `ramp set`, floors change while a manager fails, or the leader too. In a few such seeds, that moves the draw by the size of a change of floors.
# The seeds play other events now, so the same races are also run as scripts. Right: the draw stays where it was.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 2000000006982 2000000010403 || exit
go test -count=1 ./internal/verify/sim -run 'TestFloorsThatRiseWhileATakeover|TestAChangeOfFloorsCountsOnceOnARamp|TestTheFloorOfANodeThatMovesInATakeover'
