# A registered settle was not waited for

**Found by** an independent test of the leases, by a model.

**How it showed.** Agents described their devices as obeying at once, and `node set --device settle=2s` registered the truth. `status` said that the
safer figure was used. Yet a lowering was enforced after 15 ms, and a cut's watts were in other nodes as soon (`faults/machines/registered-settle-ignored.sh`).

**Cause.** The root and the manager waited for the slower timing when a lease lapsed. But an acknowledged cut is timed by the agent, which knew only its device's own figures.

**Fix.** Grants and calls carry the member's timing, and the agent uses the slower of that and its own, for its writes and for judging its sensor. Calls carry
it because a restarted agent tells a successor what it holds before it has had any grant.

A delay in the manager was weighed and not tried. It would have left the agent blaming a slow device for drawing above its grant.

**Tests.** `TestACutIsNotFreedBeforeTheRegisteredSettle` and `TestARestartedAgentClaimsNothingBeforeTheRegisteredSettle`, in the simulator.

**Cost.** 7 to 20 more bytes in each grant and call. Agents and managers of the last release ignore the new field, so both must be upgraded for the fix to apply.
