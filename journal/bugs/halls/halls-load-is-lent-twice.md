# A cut, an election or a lower base lent the room of a hall's load twice

**Found by** an independent test of halls, by a model.

**How it showed.** The feed had up to 340 kW of 300, for seconds or for good.

| Script | Cause |
|---|---|
| `returning-hall-takes-back-its-loads-room` | The hall stopped paying as soon as it heard the site, before any loan was cut |
| `hall-trusts-a-load-that-its-site-forgot` | The site freed a load that had fallen, and the hall never heard of that |
| `new-hall-leader-forgets-its-load` | Only a leader's first ping applied the site's word |
| `silent-hall-is-given-part-of-anothers-load` | A share of the shortfall went to a hall that could not hear it |
| `lower-base-feeds-a-loaded-hall-too-soon` | The site's word went by the bases, and not by the loans that were still held |

**Fix.** One for all: the word became a [credit](../../hall-credits.md), which both sides log, and which is held until the hall has acknowledged a lower one.

**Tests.** `TestAHallsLoadKeepsItsRoomThroughEveryChange`, and the seeds from 120 billion.
