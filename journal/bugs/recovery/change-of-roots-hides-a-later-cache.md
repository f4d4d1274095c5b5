# A change of rolled-back roots hid a cache that knew better

**Found by** an independent test of the fixes to the roots, by a model.

**How it showed.** An operator added a root to rolled-back ones before any cache of today's roots was heard. That cache then raised no doubt, and the old cap of 200 kW stayed after one of 150 kW had been enforced.

An independent test of the operator's tools, by a model, got there with no request: a root that had been invited before the images were taken joined, and so ended a proven doubt (`joining-root-ends-a-proven-doubt`).

**Cause.** Lists of roots were compared only by their places in the log, and the new one had the higher. A first attempt was dropped on paper: each list would carry the versions before it, but consensus compares lists whole, and a root of 0.6.0 would drop the field.

**Fix.** The lists stay as they are. Each replica keeps the index of every change that its log has committed, and a snapshot has them beside its list, where 0.6.0 ignores them. A proven list at an index that this log passed with no change is from a fork, and raises the doubt. Since such a list is now missing for good, the log also keeps that an operator has overruled it. Otherwise every later power cut would have needed `confirm`. An independent test of the operator's tools, by a model, found that this was already so after an overruled later list (`confirmed-roots-doubt-every-power-cut`).

A fork is still missed if both logs changed their roots at the very same index, or before a snapshot that 0.6.0 wrote.

**Test.** `TestAProvenCacheRaisesTheDoubtAtAnyTimeWhicheverRootHearsIt`, `TestEveryReplicaKnowsWhereItsLogHadNoChangeOfMembers`, and the script `change-of-roots-hides-a-later-cache`.
