# An old `slurm off` freed the floor of a node that was booting again

**Found by** an independent test of the clients and connectors, by a model, on a real Slurm.

**How it showed.** A node failed to boot, and was resumed while its `ResumeFailProgram` still ran. `slurm on` succeeded, and the old `slurm off` then found the node silent and freed its floor. It came up with no floor reserved, and got no lease. A `node off` that was trying again did the same.

**Cause.** A `node on` [overtook](off-after-giving-up.md) only the requests that waited in the leader at that moment. Each later try counted as a new request.

**Fix.** A node keeps the date of its last `node on` or `node add`, even if it was on already. A request to switch off says how long its caller has been trying, and the log refuses it if one of its nodes has a later date. The refusal names those nodes, and `slurm off` goes on with the others.

| not chosen | why |
|---|---|
| A revision that the command reads first | If the roots are down when it begins, that read can come after the `node on` |
| `if_revision` | Any change of any node would refuse it |

**Tests.** `TestARequestToSwitchOffSparesNodesThatWereSwitchedOnSinceItBegan`, `TestARequestToSwitchOffIsDatedFromItsFirstTry`, `TestEveryFloorIsFreedButThatOfTheNodeThatWasSwitchedOnAgain`; `boot-failure-undoes-on` and `retried-off-undoes-on`.

**Cost.** 14 bytes of a snapshot for each node that has been switched on. If the roots' clocks are set back, `node off` can be refused for up to a minute.

**Limits.** The dates are by a majority's clocks, so across an election the two commands must be further apart than those clocks are. A try's own time on its way to the leader is not counted. A `slurm on` from before `slurm off` began is the older request, even if the program around `slurm off` began first.
