# The roots answered nothing for 8 s while a large machine started

**Found by** a test of the system at its limits, by a model.

**How it showed.** The agents of 250,000 nodes started at once. A `status` or a lowering of the cap then waited 7.5 to 8.3 s (`faults/roots/cold-start-silences-the-roots.sh`).

**Cause.** There were three.

- An entry of announcements is applied beside the loop. Meanwhile the loop went on opening announcements, and the root queued 16 MiB of them. It takes up 512 in a step. Every call waits for that queue, and managers' messages wait in it.
- The loop's own backlog should keep one copy of each announcement. But they had come to carry the agent's clock, so no two were alike, and it overflowed.
- A turn spent longer on that backlog than on reading, so the socket overflowed. A socket loses managers' heartbeats as readily as announcements.

**Fix.** Once 256 announcements wait in the root, the loop keeps the others unopened. It compares them without their clocks, and reads on while it has a backlog, as it did for reports. The slowest call takes 0.65 to 0.75 s. [Each change](../../at-the-limits.md#a-cold-start) was also timed alone.

**Tests.** `TestARootIsSwampedOnlyUntilItHasTakenUpTheAnnouncementsThatCameDuringAnEntry`, `TestAnnouncementsWaitUnopenedForASwampedRootAndARepeatTakesTheOlderOnesPlace` and `TestATurnWithABacklogEmptiesTheSocket`.
