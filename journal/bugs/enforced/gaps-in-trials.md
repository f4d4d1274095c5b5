# Trials had gaps

**Found by** an independent test of recent fixes, by a model.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `floors-take-a-trials-reserve` | 155 kW under 130 kW after a `floor set`, and 160 kW after a revocation | Only the manager knew of the reserve, and took it from the node's grantable range | The roots [record trials](silence-ends-a-trial.md), and higher floors wait for their watts | `TestNeitherFloorsNorMinimumsTakeATrialsReserve`, `TestATrialKeepsItsReserve` |
| `lowering-takes-a-trials-reserve` | 107 kW under an enforced 90 kW | The verdict left the reserve out | A limit under the floors and the reserves is not in force | `TestACapWithNoRoomForATrialIsNotEnforced` |
| `removal-ends-a-trial` | 190 kW under 160 kW | A removed machine's record dropped the trial | The record keeps it until the machine announces its end. Format 5 and announcements gain a flag | `TestATrialKeepsItsReserve`, `TestARemovedMachinesTrialEndsInTime` |
| `takeover-counts-a-trial-twice` | Sound nodes fell to their floors | The roots set aside a range that a new manager also kept for a silent node with a hold | They set none aside while that manager lists the node at its highest setting | `TestATakeoverReservesAHeldNodesTrialOnce` |
| `old-manager-never-ends-a-trial` | 30 kW stayed unused under a manager of 0.4.0 | It never sends the flag that ends a trial | Its word that the probation is over ends the trial, so it trusts an idle device as 0.4.0 does | `TestAManagerThatHoldsNoTrialsCanEndOne` |
| `trial-hides-an-unmet-minimum` | A minimum of 2.2 kW was enforced at 1.67 kW | The same | Minimums and previews count the reserve | The first of those |
| `guard-restart-ends-a-trial` | 5.6 kW under 4.2 kW | Only the guard's memory had the untested parts | It keeps them in a file until the machine boots | `TestAPartsTrialLastsUntilTheMachineBoots` |
| `inherited-trial-never-ends` | A mended node kept an eighth of its range for good | A new agent suspected a part whose sensor was dead, so no reading counted | It suspects the measured parts | `TestAnInheritedTrialCanBePassedWithADeadSensor` |
| `rewritten-limits-throttle-a-busy-node` | A sound node was on trial for 5 minutes, and `why` blamed the cap | A part was accused before its limit had read back | A limit that reads back lifted withdraws that, and `why` says `probation` in a trial | `TestALimitThatAnotherProgramLiftedBringsNoTrial` |

A new test also showed the other nodes 1 W inside a reserve, since the ledger does not hold it. Hurrying the pool, or using the offer in place of the promised share, did not mend that alone. The pool now also leaves its slack unused.

**Cost.** A lowering, `floor set` or `node on` that needs a trial's watts waits until the trial ends. Of 400 seeds with broken parts, three fail `reuse` only with these fixes. In 480000001047 and 480000001178 such a change is still waiting after 10 s. The third, 480000001140, was not traced.

**Later.** [Rosters](new-manager-forgets-a-trial.md) took the place of the roots' setting aside, and [sites](../halls/site-lowering-takes-a-trials-reserve.md) learned of trials.
