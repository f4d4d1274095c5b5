# One foreign root kept three sound ones waiting

**Found by** an independent test of the core, by a model (`foreign-root-blocks-power-cut`). After a power cut, one of four roots came back with another cluster's data, and every node stayed at its floor until it was stopped.

**Cause.** An even number of roots spares one that is silent. A foreign root is heard, but never reports.

**Fix.** Both comparisons ask one question, whether a peer cannot report. Sparing a foreign root is as safe as sparing a silent one, since the others would see the same if its messages were lost.

**Test.** `TestAForeignReplicaIsNoWorseThanADeadOne`, with four and six.
