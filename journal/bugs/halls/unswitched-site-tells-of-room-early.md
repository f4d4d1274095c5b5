# A site that had yet to switch formats told a hall of room before the sensors showed it

**Found by** a reading of the code, by a model.

**Cause.** Such a site keeps no credits, and gave its word as soon as its ledger fitted. So a hall's load could be called enforced over another hall's device that ignored its cut.

**Fix.** The word now waits for the sensors, as the raise of a credit does.

**Test.** `TestASiteOfTheLastFormatTellsOfRoomOnlyOnceTheSensorsShowIt`.

## Related leads

| Suspicion | Outcome |
|---|---|
| An election in a hall of 0.6.0, while the site lends what that hall pays for | The site lends none of that; see `TestASiteCountsOnNothingThatAnOlderHallCannotAcknowledge` |
| A site's meter is added or removed while a hall is cut off | Played by `TestAHallsLoadKeepsItsRoomWhileTheSitesMeterComesAndGoesBehindACut`, and right |
| Credits that move on slow devices | The loaded seeds draw such devices. Their check now adds up bounds, and gives a deadline to a hall whose meter wavers |
| A hall's base, or the site's last word, refuses `node on` for good | Read, and not run. The refusal names the base that would fit, and each answer to a ping renews that word |
