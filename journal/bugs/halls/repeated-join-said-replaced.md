# A repeated `site join` or `site leave` replaced the first

**Found by** an independent test of halls, by a model (`repeated-join-said-replaced`). The first had exit 7, though nothing undid it.

**Cause.** Each replaced every pending joining and leaving.

**Fix.** Only the other kind, or a ticket for another place, does.

**Test.** `TestARepeatedJoiningOrLeavingReplacesNothing`.
