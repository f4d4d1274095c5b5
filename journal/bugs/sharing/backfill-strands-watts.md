# A job that warmed up was cut before it got going

**Found by** an independent test of reuse, by a model.

**How it showed.** On 320 `bmc` nodes with short jobs between longer ones, over 5.5% of the cap was owed for 20 s (`backfill-strands-watts`).

**Cause.** The jobs begin lightly, and take a few seconds to reach their full draw. A large one was cut to its first free readings, at a fifth of its range, before its first watts had all landed.
Its plateau's search then raised it by only about a seventh of the range in each round trip.

**Fix.** At first the leaps of [room for parallel jobs](parallel-job-held-back.md) hid that. Now a job in several enclaves [keeps its first height](room-for-jobs-that-do-not-wait.md) for up to 5 s, while its draws keep rising.
Six seconds in, the large job draws 57% of its range, against 24%. In the simulator the machine is owed 2.0% of the cap, against 4.6% without that hold and 5.1% with no room at all.

**Test:** `TestShortJobsAndWanderingOnesKeepReuse`. Its second seed breaks `reuse` with no room at all, but not with the hold alone left out.
