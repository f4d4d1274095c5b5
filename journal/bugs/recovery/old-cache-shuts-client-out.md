# A cache of 0.4.0 shut a client out

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A client of 0.4.0 had cached a rehearsal's list. Once upgraded, it refused the live roots (`faults/recovery/old-cache-shuts-client-out.sh`).

**Cause.** [Exposing a rehearsal](../../roots-directory.md) needs the list before it, which 0.4.0 did not keep.

**Fix.** Such a cache counts as the first list that the process learned, which the live roots can expose.

**What lost.** Ignoring that cache was not built. After a true restore it may have an agent's only way to the roots.

**Test.** `TestLiveRootsExposeARehearsalThatTheLastReleaseCached`.
