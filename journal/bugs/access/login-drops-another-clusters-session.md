# A login dropped the session of another cluster at the same path

**Found by** an independent test of the fixes to the roots, by a model (`login-drops-another-clusters-session`). It was a regression from the fix of `new-keys-turn-a-session-into-admin`, and was never released.

**Cause.** A session was taken for this cluster's, under old keys, if the directory's path was the same. Two halls often use one path, and a home is often shared.

**Fix.** Only a root's address in common counts.

**Cost.** A session is not recognised once all keys and all roots' addresses have changed.

**Test.** `TestASessionBelongsToItsRootsAndNotToTheDirectorysPath`.
