# A logger that was left running cost all other nodes' readings

**Found by** an independent test of the clients, by a model.

**How it showed.** Twelve more rows of one node made `lab import` leave out the other 63 (`one-late-logger-drops-all-nodes`). 0.4.0 kept them.

**Cause.** The rule that leaves out a dead sensor measured each sensor's end against the latest.

**Fix.** It measures against the median, and ends the run there, with a note. The same test found that the manual listed the wrong column names as a whole job's. The program reads those as 0.4.0 does, so the sentence was corrected.

**Test.** `TestALoggerThatIsLeftRunningCostsNoOtherNodesReadings`.
