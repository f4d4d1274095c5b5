# `job check` left out a circuit's other loads

**How it showed.** It said that a job would fit on nodes that were off, whose `node on` would be refused. `why` could advise a floor that would be refused too.

**Cause.** Both held the floors against the circuit's limit, and the refusal holds them against that less the meter's `other_most`.

**Fix.** They take it off too.

**Test.** `TestAJobDoesNotFitFloorsThatACircuitsMeterLeavesNoRoomFor`.
