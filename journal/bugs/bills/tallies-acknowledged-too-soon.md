# Tallies were acknowledged before they were on disk

**Found by** an independent test of the jobs' records, by a model, as a suspicion.

**How it showed.** A job had a guest, and 12 s later all roots were killed: its time before the guest became a gap. A job that ended while its manager was paused lost its last seconds if the roots were restarted before its nodes had heard.

**Cause.** The leader acknowledged a tally on receipt. A running job's are written every 30 s, and the agent let go after 10 s. And the saved book left out every job that had a record, even one that still lacked tallies.

**Fix.** The book numbers its writes, and acknowledges a tally at the first repeat after one that holds it. An ended job stays in the saved book until it has all its tallies.

**A wrong guess.** Killing the roots just after a job's end loses nothing: with no leader an agent gets no answers, and does not spend its repeats.

**Tests.** `TestATallyIsAcknowledgedOnlyOnceItIsOnDisk` and `TestAnEndedJobTakesItsLastTalliesAfterARestart`; on real processes `tallies-die-with-roots`.

**Cost.** A last tally of a job that goes on, or that lacks others, is repeated for up to 40 s in place of 10 s. The saved book is larger by such jobs.
