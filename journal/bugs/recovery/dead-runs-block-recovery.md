# Late hellos of dead runs kept a recovery from beginning

**Found by** the simulator, in 3 of 60,000 seeds, after roots had begun to talk only to each other's latest runs.

**How it showed.** After a restore or an accepted loss, no root ever led. Nothing was lost.

**Cause.** Empty disks count their runs from the start, so a hello from before the loss can name a later run than the live one.

- Two roots had each heard a dead, later run of the other. Each ignored the other's hellos, which alone could have told it to go higher.
- The root with the longest log had to start over just after accepting the loss. Nobody could admit it again, and the operator's word was used up.

**Fix.** A run that is not admitted takes word of a rival from an earlier run's hello too. A root that starts over before its succession has got going
takes up the operator's word again, after a second in which any leader would have admitted it.

**An option that lost.** That root could keep its vote. A machine that had been replaced meanwhile could then vote beside its replacement.

**What the first fix missed.** A model found two more while writing tests for it, since the three seeds had drifted and no longer held a recovery.

- If the *empty* roots started over, or were restarted, between the acceptance and their invitation, the word was used up too. The holder now takes it up again for them.
- A root that started over twice, long after its succession had got going, took up the old word, and so could accept a later loss unasked. It now forgets the word once it is trusted.

**Tests.** `TestEmptyReplicasThatHaveHeardDeadRunsOfEachOtherFindEachOther`, the two `TestALossIsAcceptedAgain…` and `TestWordThatWasTakenUpAgainEndsWithItsLoss`. They are scripts, which do not drift.

**Left.** With five roots, a second whole disk that misses its invitation is `foreign`, like one that was down. If no majority has joined, the roots wait until it is emptied, and say so.
That took 21 of 3,000 runs in which half of many dead runs' hellos arrived. With three roots, none of 3,000 waited. Such a disk now [follows when it next starts](accepted-loss-turns-foreign.md).
