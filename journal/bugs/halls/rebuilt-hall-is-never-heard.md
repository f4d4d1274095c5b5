# A hall that was built anew was never heard

**Found by** an independent test of halls, by a model (`rebuilt-hall-is-never-heard`). The site listed it as outside, and called 290 kW enforced over settings of 380.

**Cause.** A hall's leaders were ranked by revision, and a new cluster counts those from 1. The site took it for a deposed leader.

**Fix.** A joining lifts the rank to its time, in the units of a recovery's revisions (`state/joining.go`). That needs nothing new of the site. If wrong clocks leave the rank too low, the site warns. Taking a lower rank from a hall that has left was not chosen: one delayed summary would then bring back old terms.

**Cost.** The simulator now dates recoveries under a site by its clock, as real roots do.

**Test.** `TestALaterJoiningOrRestoreOutranksAHallsEarlierLeaders`.
