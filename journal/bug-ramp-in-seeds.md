# Harmless changes moved the draw under a ramp

**Found by** the simulator's ramp seeds, about 1 in 1,000 of which failed (`faults/ramp-in-seeds.sh`). It is partly open.

| Seed ends in | Cause | Fix | Test |
|---|---|---|---|
| 2540 | The leader died with the only manager that had its newest allowance. The next leader took another manager's older one, and lost what lowered floors had added | The leader's entries carry the allowance too, and the newer counts | `TestANewLeaderTakesTheNewerOfTheLogsAllowanceAndAManagers` |
| 9125 | An agent was searching for a new job's peaks when a move took its node to the floor. It went on from that setting, and its low want passed for a dip | A first round that was measured far under its want ends the search | `TestAMoveJustAfterAJobsStartCostsNothingUnderARamp` |
| 6768 | A high job had taken some nodes to their floors, which then rose. Floors are not ramped, so the check was wrong | Where there is a high job, the check allows exactly the watts by which floors passed their nodes' settings | |
| 10452 | The leader and the only manager died while floors waited for room. The next leader began from offers that had been cut for those, and the watts came off again when the floors were granted | A new leader adds the waiting floors, up to the allowance in the log | `TestANewLeaderCountsTheWattsThatWereCutForAWaitingFloor` |

**Open.** 4 of the first 11,000 seeds fail, by 0.5 to 1.1 kW on 8 nodes. In two, floors are lowered as a manager's clock stops. In one, jobs start as a manager is cut off. In one, a circuit
is added while a new job takes watts from others, and the allowance follows a moment's low wants down. Their causes have not been traced further. Three other seeds failed before
[the ramp went by readings](bug-ramp-took-guesses-for-facts.md), each with floors raised within 2 s of a merge or of an agent's restart. They pass now, perhaps only by their timing.
