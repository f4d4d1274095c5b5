# A step of all roots' clocks changed bills, or dropped a job

**Found by** an independent test of the jobs' records, by a model, as two suspicions.

**How it showed.** A job of 14 s was billed an hour of node time after a step forwards, nothing after one backwards, and 35% too little, with no gap, after a step of 5 s. With the clocks 60 days behind, a job never reached `usage`.

**Cause.** A job's length was the difference of its dates. A record of a day that has only totals is dropped, since those may count it already.

**Fix.** A root sums the jumps of the majority's time against its own uptime. The book keeps its times without them, and a record gets them back in its dates. A job that a root has just seen end, on a sealed day
that lies before much later ones, cannot be in the totals, and is counted on the newest day.

**Not done.** Never letting dates go back is simpler, but one minute of a fast clock would then date every later job in the future.

**Tests.** `TestAStepOfAllClocksChangesNoBill`, `TestOnlyAJumpOfTheMajoritysTimeIsAStep` and `TestAJobThatWrongClocksDateOnASealedDayIsCountedOnce`; on real processes `all-clocks-step` and `job-on-sealed-day`.

**A second fix.** An independent test, by a model, then had one root miss the step. It took the start for an hour earlier, filled in the draw of the job before, and its record won. Now a root that learned of a start only after the node
fills in no more than 0.2 s, and a tally that comes far later than its age explains adds to the record's doubt. `TestARootThatMissedAStepOfTheClocksLoses` and `step-missed-by-one-root` show it. The cost is a gap if every root replays the start of a job whose nodes heard of it late.

**Left.** A step that every root misses counts as time. Each notices one up to a few tenths of a second apart, so a start or an end in that moment can still be misplaced. Steps under 0.5 s count as time.
A pause of all roots' machines that their uptime does not count looks like a step, and leaves a gap.
