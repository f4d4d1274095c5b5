# Floors rose into the room of a limit that was saved for later

**Found by** an independent test of the core, by a model.

**How it showed.** A later limit was called enforced, and then passed for all its time, by up to 21%.

| Script | Cause |
|---|---|
| `floors-take-a-later-limits-quarantine` | The room for quarantined devices and holds was checked only when the limit was saved |
| `removal-raises-floors-past-a-later-limit` | A raise waited for a later limit only while some other floor was falling, and a removal ended that |
| `returning-range-raises-floors-past-a-later-limit` | A floor that came back with its device's range was no request, so nothing checked it |

**Fix.** No raise is reserved while the floors would pass the lowest saved limit. A request is refused if it takes what a later limit needs for distrusted devices, or for holds if that limit was called enforced.
A limit now also counts the holds of nodes that are off or unheard. So it waits for its start, where it would otherwise bar their `node on`.

**Rejected.** Always leaving room for every hold would bar `node on` in any cluster of BMCs that has a daily limit.

**Tests.** `TestNoFloorTakesWhatALaterLimitNeedsForNodesThatMayNotFollowIt`, `TestARaiseWaitsForAsLongAsItWouldPassALaterLimit` and `TestALaterLimitCountsTheHoldOfANodeThatIsOff`.
