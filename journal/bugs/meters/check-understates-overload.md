# `meter check` understated one feed's overload

**Who found it.** An independent test of meters, by a model.

**How it showed.** With writes of 8 s it said 6 s, and the settings fitted after 11.

**Cause.** It left out the time of a write.

**Fix.** It gives one poll and the cluster's own time for a lowering, if that is over 6 s.

**Test.** `TestSlowWritesLengthenOneFeedsOverload`, and `check-understates-one-feeds-overload`.
