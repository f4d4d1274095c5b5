# A refitted machine's floor was covered by chance

**Found by** seed 400020003977, which reported `cap`: "n4 may have 2751 W with no new lease, but only 1200 W is reserved". The checker was wrong.

| Time | What happened |
|---|---|
| 13.4 s | A recovery reserves n4's highest setting, 3,100 W |
| 15.9 s | n4's manager reports that its floor of 1,200 W stands. No leader gets the report |
| 16.4 s | n4 is powered down, and refitted under its old ID with another range and a floor of 2,751 W. Nobody tells the roots |
| 19.005 s | It is powered up. 3,100 W covers its floor, so the checker counts it from now on |
| 19.012 s | The report arrives at last, and frees 1,900 W |
| 19.378 s | The roots have probed the old port, and reserve 2,751 W |

Had it been powered up 8 ms later, the checker would have called it a floor that nobody had reserved, which [the promises](../../../docs/reference/promises.md) leave out until its agent is heard.
No root can tell the two runs apart when the report is sent. No watt was leased meanwhile.

**Fix.** The checker stops counting such a machine only if all of these hold: the roots' record is of other hardware, they still reserve all that the machine had under that record, and
what passes the reserve is exactly the floor that it booted with. The entry that records it must still reserve the new floor. `TestARefittedMachinesFloorIsOwedOnceItIsHeard` plays the race.

**Not chosen.** Counting no machine until its description is on record is one line. It would excuse every refitted machine, also one whose floor the roots wrongly free.
