# A restored site waited for ever for a restored hall that had left

**Found by** an independent test of the fixes of halls, by a model.

**How it showed.** The site told the hall to say no more, and then lent nothing for lack of its word (`two-restores-stop-all-loans`).

**Cause.** A site's recovery forgets that a hall has left. Its word then looked like that of an old backup of a hall that had joined again.

**Fix.** A restored site takes each hall's first word.

**Test.** `TestASiteLendsAgainAfterItAndAHallThatHadLeftWereRestored`.
