# A hall's fallback, or a change of the limit itself, took a promised room

**Found by** an independent test of the [promised room](../../promised-room.md), by a model.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `halls-fallback-is-enforced-in-a-later-limits-room` | A fallback of 60 kW was called enforced while another hall's nodes hung, and the site's limit was then passed | A hall's load waited only for a credit, and no credit covers a fallback before it counts | A higher fallback that the base cannot pay waits for the site's word. The site gives that once it counts the fallback, and the leases leave each promised limit its room. So does a joining with such a fallback |
| `raised-daily-limit-loses-its-room` | A raise of 1 kW in the limit's hours was called enforced, and the second period was passed | Any raise or later start ended the promise | No change ends one. It follows a raise at once |

Two more of the kind were found by reading. During its hours a daily limit did not count as still to come, so a fallback or a new hold was not weighed against its next period.
And one that was saved without room was never promised. It now is at any start at which it has room. One that never has room is [still open](../../promised-room.md#a-daily-limit-that-never-has-room).

At first a promise followed every lowering too. An independent test, by a model, showed that this held nodes back around the clock with no load at all (`lowered-limit-binds-outside-its-hours`).
A limit that is lowered beyond its room now keeps its old promise, and is otherwise like one that was added so low. Only a daily limit that binds already takes its promise down with it.

**The check came first.** The simulator's checker forgot a limit at any change, knew no daily ones, and excused all silent nodes. It now keeps them, and has no excuse for a fallback that is called enforced.
Before the fix, that failed 4 of about 600 seeds from 110 and 130 billion, two of each kind.

**Cost.** In a hall that is cut off, a load that raises the sum of its fallbacks beyond the base and the credit stays pending until the site is back. Raising a limit no longer frees the enclaves with holds, unless it then has room.

**Tests.** `TestAHallsLoadWaitsForTheRoomOfItsSitesLaterLimit`, `TestAHallThatIsCutOffEnforcesOnlyAFallbackThatFitsItsBaseOrThatItsSiteKnows`, `TestNoChangeOfADailyLimitEndsItsPromise` and `TestALoweredLimitHoldsNobodyBackOutsideItsHours`.
