# Previews and `why` knew nothing of lockstep, and circuits' previews nothing of holds

Found by starting jobs in lockstep through a real Slurm, and by setting each `--dry-run` beside what then happened.

| What showed | Cause | Fix |
|---|---|---|
| A preview had a job lose 2%, and it lost 29% | The model held only the circuit's own nodes | It finds each such job's pace, and shares out again |
| `why` said for good that watts were on their way | No level bound the paced nodes, which left only that answer | They take the level of their job's slowest circuit |
| The job's record said the same | Likewise, in the manager | A pace counts as a circuit. A pace carries no name, so the record names none for those nodes |
| A high job's other nodes got 1.72 kW beside a rack at 1.5 kW | The pace was read off the level as if minimums had no part of the high tier | `Level.Within` |
| A circuit that cost a job 6.5 kW "would not bind" | Silent nodes' held watts came off the cap, but not off circuits | They come off both |

The model paces every job in lockstep, while an enclave is told of only two. With more, a preview overstates the loss of the quicker ones.
Shown by `lockstep-misexplained`, `lockstep-recorded-as-catching-up` and `circuit-preview-ignores-holds`.
