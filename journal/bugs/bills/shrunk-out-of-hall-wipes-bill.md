# Shrinking out of a hall wiped the bill there

**Found by** an independent test of the fixes to bills, by a model. With no `slurmdbd`, 31 node-seconds became 0.6.

**Cause.** `squeue` gives a job's last nodes with its first start, and [an earlier fix](job-shrunk-out-of-hall-pays-on.md) cut all from that start.

**Fix.** Such a row cuts nothing if a run here began with it.

**Test.** `TestARunElsewhereEndsTheJobButTakesNothingFromARunThatBeganWithIt`; on real processes `shrunk-out-of-hall-wipes-bill`.
