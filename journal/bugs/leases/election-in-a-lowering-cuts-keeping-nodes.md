# An election during a lowering cuts some nodes too far (open)

**Suspected** from reading, by a model, and then shown on real processes with all three devices.

**How it shows.** The leader dies just after it has saved a lowering from 2.5 kW to 2 kW a node. Some healthy `keep` nodes dip to 1.49 kW (`election-in-a-lowering-cuts-keeping-nodes`). The error is on the safe side of the cap.

**Cause.** A new leader takes all that unheard enclaves hold for stuck, so those that it hears first meet the lowering alone.

| Attempt | Result |
|---|---|
| `Books.CutAroundStuck` gives unheard enclaves 250 ms after an election | `inband` passed once, and `bmc` still dipped, since the sharing counts those watts too |
| Also, `line.fixed` counts only their offers for that long | The script passed, with no node under 1,989 W. But three cases of `TestAChangeOfFloorsCountsOnceOnARampThoughTheLeaderAndTheManagerAreReplaced`, two of `TestAHallThatReturnsCutsNoKeepingNodeWhileAnotherGivesTheLoanBack`, and two tests of cuts beside a silent enclave failed |

Neither was kept. Allowing the wait only while more is held than the headroom has not been tried.
