# A job that stayed suspended paid for the one that resumed

**Found by** an independent test on real Slurm, by a model.

**How it showed.** With three tiers of preemption, the urgent job's end resumed the middle one. The lowest was billed 114 kJ for 31, and the middle one had a gap.

**Cause.** The roots resume all the jobs behind one that ends. They did so in reverse order, so the oldest counted as the newest, and got the nodes' energy.

**Fix.** They resume in the order of their starts. The [next list](suspension-billed.md) takes back the node time of one that did not run, also if it has been cancelled meanwhile.

**Test.** `TestAllJobsThatWereSuspendedOnOneNodeResume`; `stacked-preemption-bill`.

**Cost.** A list dates up to 1,000 ends whose notices the roots have had.
