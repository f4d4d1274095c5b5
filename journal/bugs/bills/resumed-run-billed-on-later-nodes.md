# A resumed run was billed on the nodes of the job's next run

**Found by** an independent test, by a model. After a suspension and a requeue, 15 s were booked on another account's node.

**Cause.** The part after a suspension had no line of its own, so it took the nodes of the job's newest run.

**Fix.** From format 5 on, it takes the label and the stays of the run that it was cut from, as they were before the entry.

**Rejected,** by reasoning: taking the nodes from accounting's line. Lists cut runs too, and have no such line.

**Test.** `TestAResumedRunHasTheNodesOfTheRunThatItWasCutFrom`, and on real processes `resumed-run-billed-on-later-nodes`.
