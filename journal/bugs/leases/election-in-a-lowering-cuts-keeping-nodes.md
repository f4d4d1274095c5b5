# An election during a lowering cut some nodes too far

**Suspected** from reading, by a model, and then shown on real processes with all three devices.

**How it showed.** The leader dies just after it has saved a lowering from 2.5 kW to 2 kW a node. Some healthy `keep` nodes dip to 1.49 kW (`election-in-a-lowering-cuts-keeping-nodes`). The error is on the safe side of the cap.

**Cause.** A new leader takes all that unheard enclaves hold for stuck, so those that it hears first meet the lowering alone.

| Attempt | Result |
|---|---|
| `Books.CutAroundStuck` gives unheard enclaves 250 ms after an election | `inband` passed once, and `bmc` still dipped, since the sharing counts those watts too |
| Also, `line.fixed` counts only their offers for that long | The script passed, with no node under 1,989 W. But three cases of `TestAChangeOfFloorsCountsOnceOnARampThoughTheLeaderAndTheManagerAreReplaced`, two of `TestAHallThatReturnsCutsNoKeepingNodeWhileAnotherGivesTheLoanBack`, and two tests of cuts beside a silent enclave failed |

**Fix.** An enclave is *not yet heard* for 250 ms under a new leader or manager, and while a silent manager is replaced. It then counts at its lowered offer, in the kernel and in the sharing alike, but only while more is held than the limit allows.
That last condition is what the second attempt lacked: with no lowering under way, the watts that an enclave holds beyond its offer looked free. Nothing rises either way, since the ledger still holds them.

**Cost.** If the enclave really is stuck, the others are cut for it up to 0.5 s later. That is within a lowering's 5 s.

**Test.** `TestAnElectionOrATakeoverInALoweringCutsNoKeepingNodeTooFar`.
