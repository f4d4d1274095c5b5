# `power` left a short limit out of the lowest ceiling

**Found by** a test of the commands on a starved machine.

**How it showed.** A row's lowest ceiling was 200 kW, although a limit of 130 kW had held for 5 s of it.

**Cause.** The record has only the ceilings that a leader sampled and saved. Elections lost those seconds, and an outage of the roots does the same.

**Fix.** The state keeps every limit's periods for `limit show`. `power` now holds each row's lowest ceiling to those, so nothing stored changes.

**Not done.** Calling the ceiling unknown in each row with a hidden second would blank a whole day for one election. Recording it as entries are applied would still miss a limit that begins and ends in an outage.

**Left.** Other loads, a ramp, and a cap that is set and undone count only as a leader sampled them. So does the highest ceiling.

**Test.** `TestTheLowestCeilingHasALimitThatNoLeaderSaw`, which got 600 kW for 450 kW.
