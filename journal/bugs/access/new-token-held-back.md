# A lowering with a new token waited like any other call

Found by a review of a test that had been loosened, by a model.

**How it showed.** `TestOnlyALoweringGoesOnWhileAnotherIsUnderWay` hung in 19 runs of 60, and had been given retries.

**Cause.** A root sorts calls by a copy of its accounts that is up to 250 ms old. A token that was newer counted as a stranger's, whose calls wait while a lowering is under way.

**Fix.** For a token that it does not know, on a path that may lower the cap, the root first copies its accounts again. The call's memory is counted before that wait, and all such calls share one visit to the loop every 4 ms.

**Test.** The retries are gone. The test waits only until each root has applied its log, since its endless pause is also on roots that do not lead, where no real pause can be.

**Cost.** A stranger's refusal on those paths comes up to 4 ms later.
