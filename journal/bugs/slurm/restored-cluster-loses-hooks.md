# A restored cluster with a silent root lost every notice of the hook

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** With one root of three paused, 0 of 5 starts were announced (`faults/slurm/restored-cluster-loses-hooks.sh`).

**Cause.** The hook has no cache, so each call [asked the other roots about the recovery](../recovery/rehearsal-takes-a-clients-lowering.md). It waited 0.5 s for the silent one, which was all of its time.

**Fix.** That wait takes at most a quarter of the client's timeout.

**What lost.** Ending it once most of the file's roots agree was not built: a rehearsal on two retired roots would be such a majority.

**Cost.** Live roots have only 125 ms to warn the hook of a rehearsal.

**Test.** `TestAShortCallToARestoredClusterOutlastsASilentRoot`.
