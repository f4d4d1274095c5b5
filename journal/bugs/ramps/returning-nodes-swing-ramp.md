# Silent, moved and fallen nodes swung a ramp

## The roots return as the leases end

**Found by** a recorded history: on `bmc` the settings ran 6.4 s ahead of the ramp, where 6 is allowed. The simulator's test of outages has four `ideal` nodes, and saw nothing.
With 96 `bmc` nodes, each outage from 3.77 to 4.19 s showed it. The table has the worst of 20 outages, in seconds' worth of the ramp.

| change, each on top of the last | ahead of a low of 0.6 s | ahead of any low | real processes, lows of 0.6 s |
|---|---|---|---|
| none | 17.2 | not measured | 6.4 and 5.1 |
| a fallen node takes from others in steps (`returnStep`) | 3.8 | 20.4 | 3 of 18 outages over 6, the worst 13.4 |
| a lease that is about to end is renewed before it is cut (`cutWouldLapse`) | not measured | 4.7 | none of 20, the worst 4.9 |

**First cause.** Half of the nodes fell, and their watts rightly left the ramp. They then took their shares from the other half at once, and passing watts are in no setting for 1.5 s.
They were meant to take only a trial, but a slow sensor still showed their old draw.

**A wrong guess** was that only the settings dipped, and the check was too strict. The draw was up to 13.4 s ahead too.

**Second cause,** which the real runs showed after the first fix had passed in the simulator. The new leader's first offers cut the survivors by about 20 W each. A setting that is being cut is not extended,
so each such node fell to its floor until the write landed, and then jumped back. Now such a cut waits for the renewal. If the offer does not allow that, a few nodes give all their watts.

**Not chosen.** Treating a fall as a dip is one line. But one node that lost its lease would then climb at its own even part of the rate, and stall its parallel job for nine minutes at 2 MW/min.

**Cost.** A whole enclave of 16 that was cut off for 4 s has its share back in 8.0 s on `bmc` and 2.8 s on `inband`, where it took 3.9 and 2.3 s. One node takes as long as before, since an enclave's returning nodes share one step.

**Test.** `TestNodesThatHaveFallenTakeTheirSharesWithoutSwingingARamp`.

## An agent stops while its spare watts are being cut

A test had been made to wait a second longer, which hid this. The wait is gone.

**Cause.** Watts leave the ramp when nobody wants them. If their node fell silent before it acknowledged the cut, they were stuck, and counted again. Busy nodes went from 3 kW to their floors and back.
A restart did that for 1.6 s after the cut on `bmc`, and 0.1 s on `inband`.

**Fix.** A summary says how many of its stuck watts were being cut and were not drawn, and the root shares those out on top of the allowance. The cap still counts them all.

**Not chosen.** Leaving them out of the stuck watts would hide them from the cuts that a hold needs. Adding them to the allowance and taking them off later needs no new field, but a takeover in between would leave them there as a jump.

**Test.** `TestUnderARampOthersAreNotCutForACutThatIsUnacknowledged`.

## A moved node is taken for idle

**Found by** seeds 2000749001921 and 2000749002207, the two failures of 3,000. In each, a move on `bmc` cost about 1 kW.

**Cause.** Since managers forecast the wants, a node's past stays with its old manager. The new one's first reading is at the floor, where the move has put the node, so it forecast 1.24 kW for a demand of 3.1 kW.
The truth showed after 4 s, just as the watts stopped counting as in transit.

**Fix.** The agent hands on the want of its last grant. Under a ramp that stands until a reading has tested it (`followBrought`). With no ramp the node still takes those 4 s, which cost nothing afterwards.

**Test.** `TestUnderARampANodeThatHasMovedKeepsItsWantUntilAReadingTestsIt`.

## Four more in 22,000 fresh seeds

All but the first fail without the changes above too. Later changes have shifted what these seeds play.

| seed | cause | fix |
|---|---|---|
| 2000752000795 | Each new roster zeroed a job's sum of unused lifts, which passed for a moment of use. Under a change a second, an idle node kept 800 W. That needs no ramp | The sum is kept: `TestNewRostersProlongNoUnusedLift` |
| 2000753007623 | A leader died while 2 kW passed between enclaves, and a new circuit hid their wants from the next. Its allowance fell to the offers | Until it is heard, any enclave may want those watts: `TestANewLeaderKeepsWattsThatAreInNoOfferUntilItKnowsTheWants` |
| 2000750004298 | After a takeover a rising node took the others' cushions. The settings kept to the ramp, and the draw rose 562 W beyond it, where the check allows 500 | [Later](unseen-lapses-and-margins.md). The cushions were not the whole cause |
| 2000753001063 | A paused manager renewed a lease just after it had run out unseen | [Later](unseen-lapses-and-margins.md) |
