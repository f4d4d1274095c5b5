# A few late nodes had a large job cut

A synchronous job of 4,320 `redfish` nodes started on nodes of which 1 to 5% were at their floors, with no write in hand for 15 s. The job lost 57% of its work.

**Cause.** The other nodes waited at their barriers, and read 3.1 kW. That passed for the job's demand, so they were cut from 4,950 W to 3,350 W within 6 s. The job then climbed back in steps.

**Fix.** Each part tells of its lowest node that is pinned far under its share. While that is far under the job's mean too, and most nodes are not pinned, the job's readings do not count, and its want stands.
A node that a circuit holds low is at its share, so it freezes nothing.

The trainer's machines have 48 nodes, and hardly show this: there the guard gains nothing.

**Test.** `TestAJobThatWaitsForAStragglerKeepsItsWant`.
