# A cluster with new keys passed for a rehearsal

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A cluster was made anew by `init`, on other machines behind the same outer addresses. All nodes stayed at their floors (`faults/roots/new-keys-pass-for-a-rehearsal.sh`).

**Cause.** The cached list of roots outlived the keys, and the new cluster [did not continue it](../../roots-directory.md).

**Fix.** A process keeps a hash of its key, and a client one of the CA. When another `init` has replaced that, the list loses its epoch.

**What lost.** The CA alone would not do, as managers and agents need no `ca.pem`. Dropping the whole list would cut off an agent whose file is out of date. Neither was built.

**Test.** `TestAListOutlastsARotatedKeyButNotAllNewKeys`.
