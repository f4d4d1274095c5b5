# Harmless changes moved the draw under a ramp

**Found by** the simulator's ramp seeds, about 1 in 1,000 of which failed (`faults/ramps/ramp-in-seeds.sh`).

| Seed ends in | Cause | Fix | Test |
|---|---|---|---|
| 2540 | The leader died with the only manager that had its newest allowance. The next leader took another manager's older one, and lost what lowered floors had added | The leader's entries carry the allowance too, and the newer counts | `TestANewLeaderTakesTheNewerOfTheLogsAllowanceAndAManagers` |
| 9125 | An agent was searching for a new job's peaks when a move took its node to the floor. It went on from that setting, and its low want passed for a dip | A first round that was measured far under its want ends the search | `TestAMoveJustAfterAJobsStartCostsNothingUnderARamp` |
| 6768 | A high job had taken some nodes to their floors, which then rose. Floors are not ramped, so the check was wrong | Where there is a high job, the check allows exactly the watts by which floors passed their nodes' settings | |
| 10452 | The leader and the only manager died while floors waited for room. The next leader began from offers that had been cut for those, and the watts came off again when the floors were granted | A new leader adds the waiting floors, up to the allowance in the log | `TestANewLeaderCountsTheWattsThatWereCutForAWaitingFloor` |
| 775 | The leader died with every manager that had its allowance, while nodes were between two enclaves. The next leader began from the offers, which lack those nodes' watts | A new leader keeps the watts that the log has in transit, if its last entry is at most about 2 s old. After a longer outage they would come back as a jump | `TestAMoveCostsNothingUnderARampThoughTheLeaderAndAllManagersDie`, `TestANewLeaderKeepsTheLogsWattsInTransitOnlyAfterAShortOutage` |
| 1380 | A circuit was added while watts passed between enclaves. Until its parts had offers, their wants counted only up to what they held, and the allowance followed that down | An enclave keeps its earlier wants on the ramp until it has seen an offer for each part | `TestACircuitThatIsAddedAsAJobStartsCostsNothingUnderARamp` |
| 12786 | With no roots, one lease ran out first. That node's want grew, and others were cut for it, though it could not be raised. Those cuts never came off the ramp | Such a node takes nothing from others | `TestANodeThatCannotBeRaisedUntilTheRootsAreBackTakesNothingFromOthers` |
| 18286 | A circuit that spans enclaves was added, and a summary overtook the one that first had its part's wants. The enclave seemed to want nothing, and fell to its floors: for 100 ms with no ramp, and for minutes with one | An enclave keeps its offers while the wants of a shared part are unknown | `TestANewCircuitCutsNobodyThoughItsPartsFirstWantsAreLost` |

Seed 775 began to fail with [the fix for moved jobs](moved-high-job-climbs-slowly.md), but its cause lay in the root. The boot case of that fix now has `TestUnderARampOthersAreNotCutForIdleNodesThatArePoweredUp`.

**A fix that failed.** For 12786, a node first took nothing from others during any wait for the root. A floor that changes every second starts such a wait each time.
The root then gave that enclave's share away before its raises could be made, and seed 6086 lost 1 kW.

The last 2 of 22,000 seeds, 6982 and 10403, [counted a change of floors wrongly](floors-counted-once.md).

Three other seeds failed before [the ramp went by readings](ramp-took-guesses-for-facts.md), each with floors raised within 2 s of a merge or of an agent's restart. They pass now, perhaps only by their timing.
