# Can the checks fail? Removing each safety rule

**Problem.** Clean seeds prove nothing unless the same seeds fail when the protocol is wrong. Switches in production code would
be a hazard of their own, so each rule is removed by a textual edit, laid over the source for one build.

**Result.** Of 70 rules, seeds notice the removal of 62, and scripts that of two more. The other six are redundant
for safety, for the reasons below. The replica's own rules have [their table](root-recovery.md).

## Rules whose removal nothing notices

| Rule | Why no promise depends on it |
|---|---|
| a manager ignores an older report | Its clock reading only shortens the next grant, and its acknowledgement is still true. The rule keeps a stale draw out of the estimate. |
| the root ignores an older summary | The same, one level up: the lease is counted from a later arrival, and the manager already has a newer confirmation. |
| progress counts only under the enclave's fence | A step names its revision, and stays true after a takeover: a successor gives a leaving node no headroom and no other floor. |
| the entry that lowers the cap lowers the offers; the root's offers fit the headroom at once; a lowering takes the room of raises not yet committed | These three stand in for each other. Without all three, 13 of 121 seeds failed (`cap` and `reuse`). |

**One argument here was wrong.** "A released node gets no grant" was first listed as redundant, because the agent refuses the old enclave's
fence once it has the new. A restarted agent has forgotten that fence, and the old manager, which is not deposed, can then put back a floor
that is no longer reserved. The edit had also removed only one of the rule's two guards. A script now fails without the rule; no seed does.

## How the faults were sharpened

Each run stops after 10 failures or a few more, so rates are rough. A dash is a run that was not made.

| Rule removed | Random scenes | With themes | With sieges |
|---|---|---|---|
| a lapse frees nothing until the root has confirmed the manager | 2 of 5,000 | 10 of 9,882 | 10 of 986 |
| an agent refuses a grant for another run | 0 of 5,000 | - | 10 of 10,990 |
| a successor extends no deadline until it has fitted (trap 1) | 0 of 5,000 | 0 of 10,000 | 5 of 20,000 |
| a late claim is no raise | 0 of 5,000 | - | 3 of 20,000 |
| a parent that is over its offer only lowers | 0 of 5,000 | - | 7 of 20,000 |
| the reserve waits until the root has confirmed the manager (trap 6) | 0 of 5,000 | 0 of 10,000 | 0 of 20,000 |

Themes, which draw from a few related faults, did little. Sieges, which make a whole family of faults and draw only their times,
did most. Trap 6 is still out of the seeds' reach, although a siege is aimed at it.

**The policy hides the ledger's rules.** It seldom asks for what the ledger would refuse. With `--hostile`, which makes every share
arbitrary, removing "only lowers" fails 14 of 91 seeds, and "a manager's offers fit its own at once" 11 of 127. With every rule in
place, the hostile policy broke no safety check in 20,000 seeds: a bad policy wastes watts, and does not over-grant.

**A lone failure needs reading.** In the first run, one seed in 5,000 failed without "the root ignores an older summary", which was
taken for that rule's doing. The trace showed [the late claim's bug](simulator.md) instead: the edit had only shifted the schedule.
The lone failure without "an agent refuses a grant that has run out" is that rule's own: the stale grant put back an old floor.

## The table

From `go run ./cmd/simulate removals` on `fab1699`. The two failures without "the root ignores an older summary" were the checker's own
mistake about a removed node, and are gone on `94736cf`. "An agent refuses a grant that has run out" failed one seed in 20,000 on `c91015a`, and none here.

| rule removed | seeds that fail | what they break | scripts that fail |
|---|---|---|---|
| (none) | 0 of 20000 | none | none |
| a device falls to its floor at the deadline | 21 of 44 | cap, one_enclave | TestALateClaimIsNotRenewedOverTheOffer, TestALeaderStaysWhileNoManagerIsUp, 12 more |
| waits are stretched for drift | 12 of 176 | cap | TestANodeThatNeverTakesItsNewFloorDoesNotKeepItsShare, TestAReleasedNodeDoesNotGetItsOldFloorBack, 5 more |
| an agent refuses a call under a lower fence | 11 of 67 | cap, cap_change | TestARestartedAgentRefusesItsPredecessorsGrant, TestTrap1ASuccessorDoesNotProlongALostCut |
| an agent refuses a grant under another fence | 13 of 89 | cap, cap_change, one_enclave | none |
| an agent refuses a grant for another run | 8 of 20000 | cap, one_enclave | TestARestartedAgentRefusesItsPredecessorsGrant |
| an agent refuses an older grant | 13 of 46 | cap, one_enclave | none |
| an agent refuses a grant that has run out | 0 of 20000 | none | none |
| an acknowledgement counts only under its grant's fence | 10 of 1916 | cap, reuse | TestARestoreReservesFloorsThatWereRaisedAfterTheBackup |
| a grant is acknowledged only once it is read back | 10 of 369 | cap, cap_change | TestANodeThatNeverTakesItsNewFloorDoesNotKeepItsShare |
| a report includes writes that may still land | 10 of 7065 | cap, one_enclave | none |
| a grant ends T_node after the newest report | 23 of 23 | floor_on_cutoff | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestALateClaimIsNotRenewedOverTheOffer, 25 more |
| a grant ends T_root after the newest confirmed report | 12 of 315 | cap | TestALoweringIsEnforcedWhileManagersHearNoRoot, TestTrap1ASuccessorDoesNotProlongALostCut, 2 more |
| a new run gets no grant until the root has confirmed it | 10 of 1060 | cap, one_enclave | TestARestartedAgentRefusesItsPredecessorsGrant |
| a manager ignores a report under another fence | 10 of 382 | cap, reuse | none |
| a manager ignores an older report | 0 of 20000 | none | none |
| a bare report frees nothing | 10 of 620 | cap, one_enclave | none |
| a lapse frees nothing until the root has confirmed the manager | 10 of 1645 | cap | TestALateClaimIsNotRenewedOverTheOffer |
| a manager's offers fit its own at once | 10 of 13503 | cap | none |
| a manager ignores an older offer | 13 of 46 | cap | none |
| a manager ignores an earlier leader's offer | 10 of 823 | cap | TestTrap3ARootThatForgotItsVoteMakesNoQuorum |
| a manager acknowledges only what it really fits | 16 of 27 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestALateClaimIsNotRenewedOverTheOffer, 7 more |
| a manager counts its unused offer as held | 11 of 68 | cap | none |
| a restarted manager is a new one | 10 of 18493 | cap, one_enclave | none |
| a manager ignores an older roster | 10 of 240 | cap, cap_change, reuse | TestABigJobsWattsAreReusedWithoutFloodingTheRoot |
| a node's fence is at least that of its join | 11 of 272 | reuse | none |
| a successor reserves what no node has claimed | 18 of 38 | cap | TestALateClaimIsNotRenewedOverTheOffer, TestARestartedAgentRefusesItsPredecessorsGrant, 5 more |
| a successor extends no deadline until it has fitted (trap 1) | 8 of 20000 | cap | TestTrap1ASuccessorDoesNotProlongALostCut |
| the reserve waits for every member | 13 of 82 | cap | TestALateClaimIsNotRenewedOverTheOffer, TestARestoreReservesFloorsThatWereRaisedAfterTheBackup, 2 more |
| the reserve waits for the roster | 16 of 35 | cap | TestALateClaimIsNotRenewedOverTheOffer, TestARestartedAgentRefusesItsPredecessorsGrant, 5 more |
| the reserve waits until the root has confirmed the manager (trap 6) | 2 of 20000 | cap | TestTrap6ADeposedSuccessorDoesNotSpendItsReserve |
| the reserve waits out T_root | 10 of 949 | cap | TestALateClaimIsNotRenewedOverTheOffer, TestTrap6ADeposedSuccessorDoesNotSpendItsReserve |
| only a node's first report is its claim | 10 of 1204 | cap | TestTrap6ADeposedSuccessorDoesNotSpendItsReserve |
| a late claim is no raise | 1 of 20000 | cap | TestALateClaimIsNotRenewedOverTheOffer |
| a node is released only when it holds nothing | 10 of 50 | one_enclave | TestANodeMovesDuringACutOfTwoSeconds, TestARestoreTakesAMovedNodeThroughItsFloor, TestTrap5ALateAnswerToAnEarlierMoveIsIgnored |
| a successor releases no node that it knows nothing of | 10 of 102 | one_enclave | none |
| a released node gets no grant | 0 of 20000 | none | TestAReleasedNodeDoesNotGetItsOldFloorBack |
| a floor is reported only once its node has acknowledged it | 10 of 126 | cap, cap_change | TestANodeThatNeverTakesItsNewFloorDoesNotKeepItsShare, TestTrap5ALateAnswerToAnEarlierFloorIsIgnored |
| a raise needs room | 17 of 17 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestALateClaimIsNotRenewedOverTheOffer, 25 more |
| a parent that is over its offer only lowers | 8 of 20000 | cap | TestALateClaimIsNotRenewedOverTheOffer |
| a cut frees nothing by itself | 22 of 22 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestALateClaimIsNotRenewedOverTheOffer, 25 more |
| held is never below the offer | 18 of 18 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestALateClaimIsNotRenewedOverTheOffer, 25 more |
| an acknowledgement covers no later lease | 15 of 40 | cap | none |
| the root answers a renewal only after a read barrier | 10 of 7881 | cap | none |
| a raise is committed before it is sent | 23 of 23 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestALateClaimIsNotRenewedOverTheOffer, 25 more |
| no offer exceeds an entry that may yet commit (trap 2) | 11 of 43 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestTrap5ALateAnswerToAnEarlierFloorIsIgnored |
| a new leader counts every held as renewed | 13 of 64 | cap | TestALoweringIsEnforcedWhileManagersHearNoRoot, TestARestoreReservesFloorsThatWereRaisedAfterTheBackup, TestARestoreTakesAMovedNodeThroughItsFloor |
| an acknowledgement counts only under its offer's leader | 5 of 20000 | cap | none |
| the root ignores a deposed manager | 13 of 172 | cap, floor_drops, reuse | TestALateClaimIsNotRenewedOverTheOffer, TestARestoreReservesFloorsThatWereRaisedAfterTheBackup, TestASingleFailureCostsNoNodeItsLease |
| the root ignores an older summary | 2 of 20000 | cap | none |
| a successor inherits the enclave's held | 14 of 44 | cap | TestABigJobsWattsAreReusedWithoutFloodingTheRoot, TestARestoreReservesFloorsThatWereRaisedAfterTheBackup, 2 more |
| the root's offers fit the headroom at once | 0 of 20000 | none | none |
| a lowering takes the room of raises not yet committed | 0 of 20000 | none | none |
| a read waits for a barrier | 10 of 949 | cap_change | none |
| the entry that lowers the cap lowers the offers | 0 of 20000 | none | none |
| a raise is checked again when it is applied | 10 of 923 | cap | none |
| a raised floor is published only once it is reserved | 17 of 36 | cap | TestANodeThatNeverTakesItsNewFloorDoesNotKeepItsShare, TestAReleasedNodeDoesNotGetItsOldFloorBack, 3 more |
| an old floor stays reserved until the node has the new | 11 of 97 | cap | TestANodeThatNeverTakesItsNewFloorDoesNotKeepItsShare, TestAReleasedNodeDoesNotGetItsOldFloorBack, 2 more |
| a cap must fit floors that are not yet reserved (trap 4) | 10 of 349 | cap_change | TestTrap4ACapMustFitAFloorThatIsNotYetReserved |
| a floor must fit the cap | 12 of 171 | cap_change, reuse | none |
| a floor's answer names its version (trap 5) | 10 of 749 | cap, cap_change | TestTrap5ALateAnswerToAnEarlierFloorIsIgnored |
| a release names its entry (trap 5) | 10 of 10937 | one_enclave | TestTrap5ALateAnswerToAnEarlierMoveIsIgnored |
| progress counts only under the enclave's fence | 0 of 20000 | none | none |
| a move breaks before it makes | 17 of 29 | one_enclave, panic | TestANodeMovesDuringACutOfTwoSeconds, TestARemovedNodesFloorIsReservedWhileItRuns |
| a retry gets the first result | 27 of 34 | cap_change | TestTrap3ARootThatForgotItsVoteMakesNoQuorum |
| a restore raises the epoch | 11 of 485 | reuse | none |
| a restore counts every lease as out | 10 of 202 | cap | TestARestoreReservesFloorsThatWereRaisedAfterTheBackup, TestARestoreTakesAMovedNodeThroughItsFloor |
| a restore trusts no floor | 11 of 1411 | cap, reuse | TestARestoreReservesFloorsThatWereRaisedAfterTheBackup |
| a restore trusts no membership | 2 of 20000 | one_enclave | TestARestoreTakesAMovedNodeThroughItsFloor |
| a root that restarts waits to be admitted (trap 3) | 10 of 4097 | cap, cap_change, panic | TestTrap3ARootThatForgotItsVoteMakesNoQuorum |
| a root promises nothing before its disk has synced | 10 of 966 | cap, cap_change, reuse | none |
