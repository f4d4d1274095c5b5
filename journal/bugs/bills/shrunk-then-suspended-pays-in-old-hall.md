# A job that left a hall paid there after a suspension

**Found by** an independent test of the fixes to bills, by a model. With no `slurmdbd`, it had 68 node-seconds for 13.

**Cause.** A list has the total of each job that was ever suspended. Its growth was added on the job's old nodes, since the job had run here after it began.

**Fix.** A total is ignored once the job's runs here are over and its line names no registered node. An ended job has no line, so each list keeps these ids for the next, in format 5. The fix cuts no recorded time.
The list that ends the run still applies the total, or a suspension just before the resize would be billed.

**Cost.** With no `slurmdbd`, a job that is resumed and leaves the hall between two lists has no record there of the time between those events.

**Test.** `TestAJobThatHasLeftGetsNoTimeFromALaterSuspension`; on real processes `shrunk-then-suspended-pays-in-old-hall`.
