# A job that had shrunk out of a hall went on paying there

**Found by** an independent test of bills, by a model. That hall billed 61 node-seconds for 10.

**Cause.** The row of `sacct` after the resize had none of the hall's nodes, yet prolonged the run, which kept its old nodes.

**Fix.** Such a row says that the job did not run here. If a run of the job names any of the row's nodes, they may only have been removed since, and the row changes nothing.

**Cost.** Dates no longer correct a run once all its nodes have been removed.

**Test.** `TestAJobThatShrinksOutOfTheClusterEndsThere`; on real processes `job-shrunk-out-of-hall-pays-on`.
