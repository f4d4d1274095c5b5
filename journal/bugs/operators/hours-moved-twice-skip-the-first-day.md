# A limit whose hours were moved twice missed part of its first day

**Found by** an independent test of the clients, by a model.

**How it showed.** Hours were set later and then earlier. The limit began at its first hours, or a day late (`hours-moved-twice-skip-the-first-day`).

**Cause.** A limit's start followed its hours only backwards, and only while the two were equal. One move forwards parted them.

**Fix.** The start follows the hours both ways, and keeps its date when the zone changes.

**Test.** `TestEarlierHoursHoldOnTheFirstDayToo`.
