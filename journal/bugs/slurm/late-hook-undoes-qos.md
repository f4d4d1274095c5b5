# A late hook undid the priority of a QOS

**Found by** an independent test of [the fix for late priorities](prolog-runs-squeue.md), by a model.

**How it showed.** A list had an urgent job before its hook fired. The hook, which Slurm 22.05 tells no QOS, made it `normal` until the next list, up to 30 s later (`late-hook-undoes-qos`).

**Cause.** The watch listed again only for a job that had no QOS and was not in its last list.

**Fix.** It also lists again when a job's priority is not the one that it gave, unless an operator pinned it. Keeping the old priority in the roots would have changed what a repeated start means to every caller.

**Test.** The second case of `TestAJobWithNoQOSFromTheHookIsReconciledSoonAndOnce`, seen to fail.

**Cost.** One more `squeue` for such a job.
