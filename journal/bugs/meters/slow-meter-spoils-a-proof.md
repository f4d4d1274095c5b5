# A slow meter spoiled the proof of a limit that was kept

**Who found it.** An independent test of meters, by a model.

**How it showed.** `limit show` gave a peak of 165 kW at the meter for a limit of 130 kW that no second had passed.

**Cause.** A reading of 15 s that lay mostly after the limit's end was booked into its last minute.

**Fix.** From format 7, each minute and quarter hour keeps apart the readings that may reach past its start or its end. A limit's period leaves out those at its own ends, and counts their time as unread. `power` and `status` have all readings.

**Test.** `TestAReadingThatMayReachOutOfAPeriodIsNotInsideIt`, and `slow-meter-spoils-a-kept-limits-proof`.

**Cost.** 13 months of readings take about 2 MB of the state, where they took 0.8.
