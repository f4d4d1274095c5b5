# Changes of a limit or the cap made a rising ceiling jump

Found by an independent test of limits, by a model.

**How it showed.** A slower rate dropped a machine from 170 to 101 kW (`slower-ramp-brings-back-old-limit`). A first removal just after a limit's end, or a cap that was lowered and put back, let it jump by 90 kW (`first-removal-skips-the-ramp`, `brief-low-cap-cancels-a-rise`).

**Cause.** The rise was worked out from the limit's present terms, so a change rewrote its past. A limit that had ended passed for one that had been removed. A rise counted as over once it was above the present cap.

**Fix.** From format 5 on, each change notes the level that the limit then allows, and the rise goes on from there. Periods that ended before count no more, which also mends new watts or hours of a daily limit. A limit remembers whether it was removed, and the highest cap that it has seen, where its rise ends. Rising to the feed would need no memory, but would keep every ended limit listed for longer.

**Test.** `rises_test.go`, whose last test draws changes of a daily limit.

**Cost.** After a lasting cut of the cap, an ended limit stays listed until it reaches the old cap.
