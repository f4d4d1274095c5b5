# A site knew nothing of a hall's trials

**Found by** an independent test of recent fixes, by a model. The second form was found by reading, and shown in the simulator.

**How it showed.** A site called 170 kW enforced while a hall's 16 stuck devices, which were on trial, left the halls set to 187 kW. A site also lent a trial's reserve to the other halls once its hall was cut off.

**Cause.** A hall asked for the reserve only as a part of its loan. Its terms, which the site records, left it out.

**Fix.** The terms carry it. The site judges its limits and raises of bases as a cluster judges its limits and floors, and lends those watts to no other hall.

**What failed.** A field of its own made the longest summary 1,153 bytes, which does not fit a datagram. It now shares the place of a joining hall's figure, which covers it.

**Cost.** Format 5 gains `HallTerms.Untested`. A hall that is cut off during a trial keeps the reserve until it is heard again. A site of 0.4.0 does not count it.

**Tests.** `TestASitesCapWithNoRoomForATrialWaitsUntilThatIsPassed`, `TestASiteKeepsTheReserveOfATrialInAHallThatIsCutOff`; script `site-lowering-takes-a-trials-reserve`.
