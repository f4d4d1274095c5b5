# A power cycle passed an undecided test

**Found by** an independent test of real machines, by a model.

**How it showed.** Idle nodes with stuck devices were switched off and on while `node test` waited. It said that they had passed.

**Cause.** `node off` dropped the test, and the command took any node with no test for one that had passed.

**Fix.** The roots store a pass, and the command believes only that. So a clearing, a removal and a restore pass nothing either. A test also outlasts `node off`.

**Cost.** The pass is a field of format 7. Until every root has been upgraded, `node test` finds stuck devices but calls sound ones undecided.

**Tests.** `TestANodeWhoseTestWasDroppedHasNotPassed`, `TestSwitchingANodeOffEndsItsQuarantineButNotItsTest`; script `power-cycle-passes-an-undecided-test`.
