# The last check of the fixes since 0.4.0

This is the check of 0.5.0. [The last sweep](last-sweep.md) has the seeds and removals that were run since.

## What was run

These runs used a3a62175. Three small fixes to the dating of bills came after it, each from one of these runs. The scripts that send lists of jobs were then run again. One [partial fix to the estimator](bugs/sharing/light-jobs-hold-each-other-high.md) came after it too.

| Check | Result |
|---|---|
| `faults/run`, on a busy host | 1,036 of 1,076 were right. 36 are open bugs, or need the whole machine. Two passed on a quieter host: `striped-elections` and `restart-waits-for-records-check`. One showed [a bug](bugs/bills/late-list-forgets-the-last-one.md) that is now fixed. `young-copy-blocks-dates` failed once, was not traced, and is listed as open |
| 76 records of clients' requests under faults, up to 9,600 nodes, checked independently by a model | None broke the cap, a circuit's limit, the fall to the floor, one enclave for each node, or the order of changes, and none lost a change. Three bugs were found, all of which 0.4.0 has too. Two are fixed, and [one](bugs/machines/takeover-holds-up-node-on.md) is open |
| Disks and backups of 32c9820, 541ef50, f1db4f7 and 536f375f | All open whole |
| An upgrade from 536f375f, one process every 2 s, with halls, holds and jobs | No lease was lost. Bills are within 1%, and show a gap of up to 0.6 s where an agent restarted |
| [Timings beside 536f375f](real-figures.md#what-the-fixes-since-040-cost) | A little more energy is misplaced |
| [Changed checks](reviewed-checks.md) | Reviewed independently, by a model |

The records cover the cap, circuits, saved changes, limits, bills, and some promises of halls and of the API. They do not cover real nodes, monitoring, the lab, most of security, or Slurm's own commands, which only the scripts test.

## Seen, but not traced

None of these has a script. Each was seen once, unless it says otherwise.

- A manager of 0.4.0 that took over ended a device's trial. Stuck idle devices then had settings of 160 kW under an enforced 130.
- After a restore of 9,600 nodes, a job had 6.7 s of its suspension as node time, shown as a gap. In another, a run of 0.4 s was dated 8 s early, and a peak was 0.7% too high.
- `limit show` gave the energy of a period of 4 s as 3.5% too low, and during an upgrade as 10% too high.
- In a hall, a circuit's limit was refused for floors that were one rack too many.
- The script `private-data-ends-jobs` has twice hung. The second time, all its answers were right by then, and its next step was Slurm's `scancel`.
- A record became `corrected` with no figure changed.
- `keep` nodes that reboot straight into a load jump past a ramp, as in 0.4.0.
- After a plain `--create` that notices the earlier cluster, `confirm` lists a revoked first token and admits it again.
- `job check` says that power is not short if every node that it checks is silent.
- `node on` can be called enforced just before a later raise of that node's floor is reserved. This one [is traced](last-sweep.md#seeds-that-failed-otherwise).

## Only read in the code

- After a restore, dates add no unannounced run before a kept record that has a gap. After two, a correction can replace a fuller record.
- With no `slurmdbd`, a job that was suspended and then shrinks pays for the freed nodes until the next list.
- A hall that leaves during a trial keeps those watts reserved at its site.
- Whether holds can break a later limit is judged only when it is saved.
