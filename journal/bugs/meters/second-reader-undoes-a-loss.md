# A second reader undid the wait after a brief loss of a feed

**Who found it.** An independent test of meters, by a model.

**How it showed.** The rack had its own limit again after 3 s, and not 10.

**Cause.** The reader that had missed the loss had fewer circuits in trouble, and so took over.

**Fix.** A line says whether its feed was read as dead. Other readers hear that from the roots, and hold the circuit too. A reader that merely cannot read a feed is still replaced.

**Test.** `TestAReaderThatMissedABriefLossDoesNotEndItsWait`, and `second-reader-undoes-a-brief-loss`.

**Cost.** If the first reader dies meanwhile, the wait can be 20 s.
