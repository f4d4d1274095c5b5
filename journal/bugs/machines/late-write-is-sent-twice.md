# A write that showed late was sent twice, and held up every cut

**Found by** the driver's tests in simulated time.

**Seen.** After an accepted write that took 1 s to show, no cut was confirmed for 60 s, in about half of the runs.

**Cause.** The retry went by the read just after the write, unless a sample fell in between. Two writes of one setting cannot be told apart, so both stayed in doubt.

**Fix.** The limits are read before a retry, and its gap counts from the answer.

**Tests.** `TestAWriteThatBecomesATaskLandsOnceItReadsBack`.
