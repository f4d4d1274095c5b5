# A word to fall renewed a lease

Found by a review of the checkers, by a model, in 3,000 of the simulator's seeds with holds. It was not shown on real processes.

**How it showed.** An agent moved a setting's deadline on with no grant (seed 400000002957, and about 1 in 750). The setting was its floor, so no watt was at stake.

**Cause.** Each repeat of the word that ends a kept setting gave a new deadline.

**Fix.** A repeat keeps the deadline of the last write. The first fix kept that of the newest grant, which a call under a new fence clears.
So a word after such a call still moved the deadline (seed 400000000264 on 3e8a9341, which passes there with the second fix).

**Test.** `TestARepeatedWordToFallMovesNoDeadline`.

**Cost.** None.
