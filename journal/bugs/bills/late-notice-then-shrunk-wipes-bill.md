# A job that shrank out of a hall lost its bill there after a late notice

**Found by** an independent test of the fixes of bills, by a model.

**How it showed.** With a start notice 3 s late and no `slurmdbd`, 31 node-seconds became none (`late-notice-then-shrunk-wipes-bill`). A job that left within 1.5 s of its start kept node time until the next list (`shrunk-at-once-pays-until-list`).

**Cause.** `squeue` gives a job's last nodes with its first start. Such a row was spared only if a run began within 1.5 s of it, and then even if it was a true resize.

**Fix.** A row on other nodes cuts nothing if a run began here at any time within it, unless it is a resize.
A test of that fix found that Slurm's start can also be later than the notice, after a boot (`booted-then-shrunk-wipes-bill`). So no row of `squeue` cuts anything.

**Test.** `TestARunElsewhereEndsTheJobButTakesNothingFromARunThatBeganWithIt`, `TestAJobThatShrinksOutAtOncePaysNoLonger`, `TestSqueuesRowTakesNothingFromAJobThatWaitedForABoot`.
