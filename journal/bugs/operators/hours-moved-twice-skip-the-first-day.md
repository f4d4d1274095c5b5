# A limit whose hours were moved twice missed part of its first day

**Found by** an independent test of the clients, by a model.

**How it showed.** Hours were set later and then earlier. The limit began at its first hours, or a day late (`hours-moved-twice-skip-the-first-day`). A zone further west began it a day early (`western-zone-adds-a-day`).

**Cause.** A limit's start followed its hours only backwards, and only while the two were equal. One move forwards parted them.

**Fix.** The start follows the hours both ways, and keeps its date when the zone changes.

**Test.** `TestEarlierHoursHoldOnTheFirstDayToo`.

**What the fix broke.** Hours widened from 00:00-06:00 to 22:00-06:00 moved the start to that evening, and lifted the first morning (`longer-night-skips-the-first-morning`, found by an independent test of the fix, by a model). The start now moves forwards only over time that the new hours leave free.
