# A lowering was enforced by a node that had gone back to watching

**Found by** an independent test of the real programs, by a model.

**How it showed.** `cap set 3kW` said enforced while the limits added up to 4.2 kW.

**Cause.** Whether a change covers watched nodes was decided only when it was saved.

**Fix.** It is decided again when the wait ends. Deciding at each reading would change old outcomes afterwards.

**Tests.** `TestALoweringIsWatchedIfANodeBeginsToWatchMeanwhile`; script `lowering-enforced-by-a-watched-node`.
