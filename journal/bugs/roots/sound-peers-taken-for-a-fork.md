# Roots took sound peers for a fork

**Found by** seeds 376 and 1183 of `TestSeedsWithRootsAddedAndRemoved`.

**How it showed.** One cluster never committed again, and the other never finished adding a root. In each, a root listed its sound peers as `foreign`.

**Cause.** A root ignores a peer that has gone on without a committed change of the roots. It took every change but the last in its log for committed, on the ground that each waits for the one before.
Only the leader's own steps wait. Two quick `root add`s on a leader that is then deposed leave two uncommitted changes, which the next leader rightly lacks.

**Fix.** A change counts as committed if it was applied, or if a leader's own step follows it.

**What lost,** on paper. Counting only applied changes would drop the protection after each restart. Making operators' changes wait too would not mend logs that already hold two.

**Test.** `TestTwoUncommittedChangesMakeNobodyForeign`.
