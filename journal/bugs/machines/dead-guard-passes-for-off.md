# A machine whose guard was dead passed for off

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** A guard was killed, which left its node at 2.2 kW. `node off` was saved although the agent ran, and the limits added up to 5.4 kW under 4.4 kW.

**Cause.** An agent with no guard has no hardware to announce, and sent nothing at all.

**Fix.** While it waits for its guard, it tells the roots once a second that its machine runs. Announcing made-up hardware was rejected on reading, since the roots would record a second machine.

**What that missed.** An independent test, by a model, found that a node which was off already got no floor back (`dead-guard-stays-off-when-heard`). The message now reserves one (`TestAMachineThatRunsWithNoGuardHasAFloorReservedThoughItIsSaidToBeOff`).

**Cost.** `node off` is refused for 13 s after the last such message. Roots of 0.4.0 drop it. It does not say which machine of that name sent it, so `node off --spare` still takes the operator's word.

**Tests.** `TestAMachineWhoseGuardIsDeadIsNotTakenForOff`, `TestAnAgentOutlastsItsGuards`; script `dead-guard-passes-for-off`.
