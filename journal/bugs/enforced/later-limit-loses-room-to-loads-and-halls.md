# A load, or a hall's hold, took the room of a later limit that was called enforced

**Found by** a review of a weakened check, and an independent test of halls, both by models.

**How it showed.** Nodes that keep their settings hung after a load had risen, and passed the limit by 17 kW (`load-passes-an-enforced-later-limit`). After a hall's new hold, its site's limit was passed by 100 kW (`halls-hold-takes-a-later-limits-room`).

**Cause.** The room was kept only by refusals, and neither change can be refused.

**Fix.** Until the limit starts, enclaves and halls with holds are [leased no more than it leaves them](../../promised-room.md). A longer or lower limit keeps what the first was promised.

An independent test of this fix, by a model, found three holes, which are closed.

| Script | Cause |
|---|---|
| `daily-limit-loses-its-room-on-the-second-day` | A promise ended with the limit's first period |
| `halls-load-is-enforced-in-a-later-limits-room` | A hall calls its load enforced once it has a credit. No credit now rises while the leases pass a promised limit |
| `one-hold-refuses-every-new-base` | The refusals took a hall with any hold to keep 10 GW. They now go by the same bound as the cuts |

**Tests.** Those of `sim/promises_test.go`, `TestALaterLimitKeepsItsRoomUntilItsStart`, and the seeds from 110 and 130 billion. With `HOW=load`, `later-limit-loses-its-room-for-holds` judges the limit again, and the load must be enforced too.
