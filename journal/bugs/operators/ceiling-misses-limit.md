# `power` left a short limit out of the lowest ceiling

**Found by** a test of the commands on a starved machine.

**How it showed.** A row's lowest ceiling was 200 kW, although a limit of 130 kW had held for 5 s of it.

**Cause.** The record has only the ceilings that a leader sampled and saved. Elections lost those seconds, and an outage of the roots does the same.

**First fix, since deleted.** `power` held each row's lowest ceiling to the limits' periods. That left out caps, loads, ramps and the highest ceiling:
caps of 130 and 250 kW just before the roots were killed still gave a row of 200 kW.

**Fix.** The leader samples no ceiling. Between two entries only time moves it, so each entry works out what it has been since the last one, from the
cap, limits and loads that stood. A minute's lowest and highest go into its page with its draw. Minutes with no leader have no page, and stay in the state.

| Option | Why not |
|---|---|
| Call the ceiling unknown in each row with a hidden second | One election would blank a whole day |
| Note it only as entries are applied | Misses a limit that begins and ends in an outage |
| Work it out from the history when asked | Meters' readings are not in the history |
| Write pages for an outage | Pages are kept by count, so one start with clocks a year fast would push out the true ones |

**Cost.** The first entry after an outage goes from one change of the ceiling to the next, and by the second along a ramp. After a year with a daily limit it took 1.6 ms.
With a ramp that never ends it stops after some days of it, at 0.4 s on a busy host (`BenchmarkTheFirstEntryAfterAYear`), and the rest has no ceiling.

**Nearly wrong.** Clocks that start a year fast and are then put right would have left the old cap in every row of the coming year. So ceilings dated after the present are dropped.

**Left.** Nothing is worked out across a restore, which may have lost changes. That time has only what a kept `jobs.db` has. A ceiling of 0 W is shown as 1 W.

**Tests.** `TestAnOutageLeavesTheCeilingsThatALeaderWouldHaveHad` compares an hour's outage with an entry each second, on 100 drawn schedules. `TestARowHasEveryCeilingAroundAnOutage` and `outage-hides-ceiling` go through the API.
