# A logger that was left running cost all other nodes' readings

**Found by** an independent test of the clients, by a model.

**How it showed.** Twelve more rows of one node made `lab import` leave out the other 63 (`one-late-logger-drops-all-nodes`). 0.4.0 kept them.

**Cause.** The rule that leaves out a dead sensor measured each sensor's end against the latest.

**Fix.** It measures against the median, and ends the run there, with a note. The same test found that the manual listed the wrong column names as a whole job's. The program reads those as 0.4.0 does, so the sentence was corrected.

**Test.** `TestALoggerThatIsLeftRunningCostsNoOtherNodesReadings`.

**The median was not enough.** With two nodes, or loggers stopped one after another, sound nodes were still dropped (`late-logger-of-two-drops-the-other`, found by an independent test of the fix, by a model). The run now ends with the first sensor that stops in its last quarter.
