# A recovery just before the last epoch was dated up to a day ahead

**Found by** a model, by reading the fix in [journal/bugs/recovery/recreate-dates-epoch-ahead.md](recreate-dates-epoch-ahead.md). It was shown in the state machine, and not on real processes.

**How it would show.** As that bug did: agents could go back to a replaced cluster.

**Cause.** Each recovery takes a second of its own, and a crash loop renews an accepted loss a little faster than that. A right clock was then taken for one that is behind, which adds the time of day.

**Fix.** A clock up to 10 s before the last epoch takes the next second.

**Test.** `TestARecoveryJustBeforeTheLastEpochIsNotDatedAhead`, seen to fail.

**Cost.** Two restores of one backup get the same epoch if both come within those 10 s, by clocks that are that far behind.
