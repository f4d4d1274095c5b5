# A watched node counted as capped before its sensor had spoken

**Found by** an independent test of the fixes of halls, by a model (`parted-hall-skips-its-sensors`). A site called 295 kW enforced while 324 kW were drawn.

**Cause.** `node set --mode` cuts nobody, so it waited for no sensor, and was called enforced after 17 to 38 ms. Since the fix of
[`left-hall-stays-watched`](left-hall-stays-watched.md), a hall that had left then gave its last word: all nodes are capped.

**Fix.** A node that stops being watched must confirm that. Its manager waits for a reading that was taken wholly since, and then until the node is within its bound or on record
as overdrawn. Until then a hall tells its site that the node is watched.

**A failed attempt** counted the nodes as watched while the `node set` was pending. It never was for long enough.

**An independent test of the fix,** by a model, found two more bugs.

- Each job with a priority began the wait for a reading anew, so it never ended (`job-changes-starve-end-of-watching`, `TestJobsDoNotKeepWatchingFromEnding`). The wait now begins once.
- Another limit over such nodes was called enforced meanwhile (`limit-skips-once-watched-sensors`, `TestNoLimitIsEnforcedOverANodeThatWasWatchedUntilItsSensorSpeaks`).
  The end of watching now counts as a cut, so later changes wait for that reading too, unless the node is silent.

**Cost.** Such a `node set` waits for a write, a settle, a sensor's window and a renewal. It also waits for a dead node, until `node off`. A manager of 0.4.0 does not wait for the reading.

**Test.** `TestANodeCountsAsCappedOnlyOnceItsSensorShowsThat`.
