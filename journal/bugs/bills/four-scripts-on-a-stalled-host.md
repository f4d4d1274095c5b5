# Four scripts failed once in a whole run, and none for the product's fault

| Script | How it was traced | Cause | Change |
|---|---|---|---|
| `requeued-and-restarted-no-database`, `requeue-in-outage-bills-the-queue` | They ran side by side. Each took 6 s longer than usual, and Slurm's own dates put that in the same moment | The host stood still, so each job really ran 6 s longer. The scripts compared its bill with a fixed time | They time the job's runs. The slack is the same as before |
| `private-data-ends-jobs` | It hung in 3 of 40 runs, after its verdict. Only a `slurmd` and a `slurmstepd` were left | The step of a cancelled job kept trying to reach a `slurmctld` that had stopped, and `slurmd` waited for it | `slurmlib.sh` kills each `slurmd` at the exit |
| `site-past-loses-a-second` | Under random stalls of 150 to 400 ms it failed 8 times of 12. With the agents spared, no run of 12 had any time unmeasured | An agent that stands still reads no sensor, and its second is rightly unmeasured. The leader's death loses nothing | None |

`dead-agent-closes-partition` failed since Slurm resolves no address in a network namespace that has only 127.0.0.1. `faults/run` now adds another.
