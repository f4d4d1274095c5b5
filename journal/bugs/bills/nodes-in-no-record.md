# Nodes and time were in no record and no gap

**Found by** an earlier check, by a model. A later test by a model found the dropped nodes, the late ends under a swinging load, and the nodes that a metric counted twice.

| how it showed | cause | fix | test |
|---|---|---|---|
| Nodes that Slurm woke for a job were not the job's until the next list | Its prolog runs before they are on | The state keeps the job as deferred, and `node on` completes it | `TestAJobGetsItsNodesAsTheyComeOn` |
| A preempted job that resumed and ended between two lists was not billed | Slurm runs no hook at a resume | Lists name suspended jobs, and the end of the last job on their nodes resumes them | `TestASuspendedJobResumesWhenThoseOnItsNodesHaveEnded` |
| A job that shrank had a mean draw of 75 kW for 40 | The mean used its most nodes | It uses their mean number | `TestAJobThatShrinksHasItsTrueMeanDraw` |
| A job paid for nodes that it gave up while they were cut off | Only its end trimmed a tally | A tally that was silent over a shrink stops there, unless it goes on afterwards | `TestANodeThatWasCutOffAsTheJobGaveItUpCountsOnlyUntilThen` |
| An end 20 s late was up to 11% off, with no gap | An agent's eight stretches were taken for exact | Each says how uneven it is, and an uneven one is left as a gap | `TestALateEndInAnUnevenStretchLeavesAGap` |
| `job priority 50` raised one part of a heterogeneous job | The parts had unrelated ids | They are `50+0` and `50+1`, and `50` covers both | `TestAPriorityCoversEveryPartOfAHeterogeneousJob` |
| `priority_nodes` was twice the machine | It added the sizes of jobs that share nodes | The state counts each node once | `TestASharedNodeCountsOnceAmongItsPriority` |
| `usage` called runs jobs | | The column is RUNS, and `job show` adds them up | `runs-as-jobs` |

On real processes: `woken-nodes`, `resumed-job`, `shrunk-job`, `dropped-nodes-billed`, `late-notice-swings`, `slurm-ids` and `priority-nodes-twice`.

**Cost.** If Slurm does not resume a preempted job when its nodes fall free, it is billed for them until the next list. One that `scontrol suspend` stopped is never presumed to resume, so after `scontrol resume` it waits for a list, and [that time is a gap](../slurm/resumed-unseen.md).
