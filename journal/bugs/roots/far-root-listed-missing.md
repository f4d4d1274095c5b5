# `root list` called a distant root missing

**Found by** an independent test of the fixes to the roots, by a model.

**How it showed.** A sound follower 200 ms away each way was listed as missing, with the advice to start or replace it (`faults/roots/far-root-listed-missing.sh`).

**Cause.** A root got one second, and a new connection takes three round trips. `--exit` waited for the others by the same limit.

**Fix.** Both wait 3 s, and still end as soon as every root has answered.

**Test.** `TestDistantRootIsNotMissing`, in virtual time.

**Cost.** With a root that is silent, `root list`, `root replace` and a `status` that finds no leader take 2 s longer.
