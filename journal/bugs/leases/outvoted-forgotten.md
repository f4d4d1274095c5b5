# Restarts forgot a wrong clock, and a limit took its length from one

**Found by** an independent test, by a model, and by a reading of the code.

**How it showed.** With root 3 down, the other two were restarted in turn. Root 1, an hour fast, was no longer outvoted, and a limit ten minutes ahead bound at once (`faults/leases/outvoted-forgotten.sh`).
While two clocks disagreed by an hour, `limit add --for 10s` lasted an hour more (`faults/leases/limit-for-two-clocks.sh`).

**Cause.** The vote was kept only in memory, and only while a majority was heard. A length was turned into an end once, by the later clock.

**Fix.** A root keeps the vote through silence unless its own clock is set, and tells it in its hellos to a root that has started. A limit that gets a length while
the clocks disagree counts it down by the log's small steps of time, and gets its true end once they agree (`Schedule.countDown`).

**What the first fix missed.** A model found it by reading. Only a jump counted as setting a clock. One that was slewed while its root heard no other kept the vote, and so a clock that
had become right could stay outvoted by a wrong one. All movement since the last vote now counts. A root that is alone for hours may thus forget the vote, by drift.

**An option that lost.** A vote on disk would outlast a restart of both roots. But a reboot is just when a clock changes, and then the right one could be outvoted.

**Tests.** `TestAClockStaysOutvotedThroughRestartsUnlessTheOneThatRunsOnIsSet` and `TestALimitKeepsItsLengthWhileTheClocksDisagree`.

**Cost.** A byte in a hello. Time in which the roots save nothing is not counted, so such a limit lasts that much longer.
