# Leases were lost in failures that are promised to cost none

**Found by** an independent test of the leases, by an earlier check, and in the project's journal, all by models.

## A slow device, while a cut lands

**How it showed.** `bmc` nodes fell to their floors after a cut of 2 s, and after a restart of their agents while the cap was coming down (`faults/operators/restart-during-cuts.sh`). The
simulator's check had been shortened by the device's `write`, and the manual with it.

**Cause.** An agent extends no setting that is above its newest grant. If that grant is a cut or a new floor, the old lease must last until the write has landed, and it had too little left.

**Fix.** Such a grant carries a *reprieve*, a later deadline for the setting in the device. A grant has two deadlines: 2.8 s from the newest report, and 4.3 s from one
that the root has confirmed. The second is at least 1.1 s later, and went unused. A reprieve takes a fresh first deadline, and the second one of the last grant that had those watts.
So a lowering is enforced within the same 5 s, even if the cut never lands.

| Weighed, and not built | Why |
|---|---|
| Renew every 100 ms | Four times the datagrams |
| The agent extends the old setting by itself | Its manager would reuse those watts too soon, and a lowering could pass its 5 s |
| Repeat the old grant first, and then cut | One more round trip, and no help to an agent that is about to be killed |

**Tests.** `TestACutOfTwoSecondsCostsASlowNodeNoLease`, `TestARestartAmongCutsCostsASlowNodeNoLease` and `TestAReprieveDoesNotOutlastALowering`. The seeds cut for the whole 2 s again. With all the fixes here, 5,000 simulated
single failures on the slowest device lost no lease.

**Cost.** About ten bytes and one more extension for each cut on a slow device. A cut that a device never takes has effect after up to 4.3 s, not 2.8.

## A takeover after a change of address

**How it showed.** A machine got another IP address, and its manager followed. Ten seconds later a successor called the old one (`faults/leases/new-address-then-takeover.sh`).

**Cause.** Only announcements tell the roots of an address, and an agent that has grants makes one every five minutes.

**Fix.** A grant says when the roster has another address than the reports come from. The agent then announces itself, at gaps that double from 250 ms.

**Test.** `TestATakeoverAfterAChangeOfAddressCostsNoLease`.

**Cost.** About ten more announcements from an agent whose addresses towards the roots and its manager always differ.

## Late claims in a takeover

**How it showed.** A manager was killed while some agents answered up to 50 ms late, and healthy nodes were set to their floors for a moment, though no lease ran out.

**Causes.** If the successor's offer fell meanwhile, a late claim got nothing, since renewing it would have been a raise. And the reserve begins as all that the root
counts, so the first nodes to answer shared what was left of the offer, which could be nothing.

**Fix.** The reserve has an offer of its own, which is cut with all others, and a late claim takes its part of that. For its first 200 ms a successor that still has a reserve cuts only in proportion, and only as far as its offer demands.

**A wrong guess.** Our first test had late claims under a steady offer, and passed without the fix. It takes a falling offer too.

**Test.** `TestATakeoverWithLateClaimsCutsNobodyDeeply`.

**Cost.** Watts move inside an enclave up to 200 ms later after a takeover.
