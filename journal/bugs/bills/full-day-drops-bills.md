# Jobs past one day's room were in no bill

**Found by** an independent test of the system's limits, by a model.

**How it showed.** Once one day's records had taken 256 MiB, later jobs were in no record and no total. Only the root's log said so.

**Cause.** The archive makes room by dropping its oldest days. With only one day left it refused records, and did not count them.

**Fix.** Such a job goes into the day's totals. `usage` and searches name the time from the first of them as one with no records, and `status` warns.

**Tests.** `TestJobsPastADaysRoomAreInItsTotalsAndNamedAsUnlisted`; on real processes `full-day-drops-bills`.

**Cost.** Those jobs cannot be corrected. A root that was down meanwhile lacks them, and so does a backup made before the day has only totals. Their answers name the time all the same.
