# A job paid for a whole node while nobody knew if its neighbour ran

**Found by** an independent test of the clients, by a model.

**How it showed.** A job with 7 GPUs was suspended for 4 s at a time that Slurm could not place. Its neighbour with 1 paid 75 kJ where it owed 20, with no gap.

**Cause.** A run has no share in time that is undated, so a newer neighbour had the node alone.

**Fix.** That time is a gap for the neighbour too, unless the neighbour began within it.

**Tests.** `TestASharerDoesNotPayForTimeInWhichItsNeighbourMayHaveRun`; on real processes `neighbour-pays-for-a-sharers-gap`.
