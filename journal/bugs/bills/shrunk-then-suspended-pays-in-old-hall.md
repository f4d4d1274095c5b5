# A job that left a hall pays there after a suspension

**Found by** an independent test of the fixes to bills, by a model. With no `slurmdbd`, it had 68 node-seconds for 13.

**Cause.** Its total is applied to its old nodes, since it had run here after it began.

**Left open.** No fix was tried.

**Test.** `shrunk-then-suspended-pays-in-old-hall` fails.
