# One call of dates stalled every root

**Found by** an independent test, by a model. A job of 9,600 nodes with 4,000 suspensions took each root over 10 s, and every node fell.

**Cause.** The hostlist was expanded for each part of the run, the timeline was copied at each suspension, and the index visited every node. The entry passed for a short one, so it ran beside the heartbeats.

**Fix.** Each hostlist is read once, the timeline is edited in place, and the index takes 32 nodes at a step. The index also skips runs of other times, or the collector would sort all 4,001 for each. The entry's effort now counts its runs, so it is set aside.

**A wrong guess** was that this was enough. The leader was still deposed, since each turn of the collector took 70 to 180 ms to pass over those runs in 300 blocks. A search that long now goes through the book's runs instead.

**Rejected,** by reasoning: a lower limit on suspensions. A refused call would stop all dating.

**Cost.** None, but the timeline still scans its runs for each suspension.

**Test.** `TestTheMostSuspensionsOfALargeJobTakeLittleWorkAndAreSetAside`, and on real processes `dated-runs-stall-roots`.

**On a crowded host** the script still fails. The entry takes about a second of CPU time on each root, and at a load of 200 on 32 cores that lasted over the 5 s after which a leader resigns. No root waited for the book's desk, and 0.5.0 is no quicker.
The timeline is no longer sorted while it is in order, and the index keeps a list's room. In three runs in turn, the test went from 1.11, 1.30 and 1.22 s to 0.75, 0.90 and 0.93. What is left is mostly the filing of 4,001 runs in 300 blocks each.

**The entry no longer waits for that filing.** It had waited because a correction could look up nodes in the state. From format 7 on those are looked up first, and the desk makes the corrections: `TestAnEntryWithDatesDoesNotWaitForItsCorrections`.
In three runs in turn, the entry went from 526, 441 and 431 ms of CPU to 91, 75 and 75, and the desk has about 280 more. The script is no longer listed as open. It was right before the change too, even on one core beside 22 busy loops, so the failure was not seen again.
