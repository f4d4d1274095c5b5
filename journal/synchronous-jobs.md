# Jobs that wait for their slowest node

**Problem.** In every scenario, demand followed the clock. A real parallel job waits at barriers, so its demand depends on the watts that it
gets. A node that waits reads low and is cut, and then holds up the next step. In a prototype one steady job lost 69% of its work that way,
while `misplaced_pct` read 7.7: the ideal falls with the demand, so that score cannot see a collapse.

**Decision.** A job may have `sync`, `wait` and `curve`, and `work_lost_pct` compares its work with what the ideal's watts would have given it (e801db67).
One package, `verify/lockstep`, plays the work clocks for the simulator, the lab, the baselines, the auditor and the trainer.

| Choice | Why |
|---|---|
| The auditor replays the clocks from the settings | It then trusts nothing but the record, as for every other score |
| One job's gain does not offset another's loss | Otherwise ignoring priorities would win |
| The yardstick divides a job's watts so that its nodes run at one speed | Equal watts lose up to 12% on nodes that differ by 8%, and a controller can win that back |
| Pollers are tuned on work lost where jobs are synchronous | Tuned on misplaced energy they would fall into the same trap, and flatter us |

No real job was measured. The lengths of steps, the draw while waiting and the curve are assumptions. [Forecasting](forecasting.md) has what the score showed.
