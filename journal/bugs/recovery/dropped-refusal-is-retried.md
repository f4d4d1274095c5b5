# The retry of a forgotten refusal was applied

**Found by** a model, by reading the code.

**How it showed.** After 20,000 later refusals, a refused raise undid a lowering (`faults/operators/forgotten-refusal-is-applied.sh`).

**Cause.** Refusals leave the middle of the history, and a retry's age was compared only with the first entry's.

**Fix.** It is compared with the oldest refusal too, once those fill their room.

**Tests.** `TestARetryThatIsOlderThanAllResultsIsNotAppliedAgain`.
