# Leads on bills

| Suspicion | Result |
|---|---|
| Guests on a silent node stop their host's bill | Did not reproduce: `TestGuestsOnASilentNodeCostTheirHostOnlyThatNode` |
| A GPU's counter that steps back bills its whole life | Only read. The guard [refuses such a jump](../bugs/bills/impossible-readings-billed.md) from any driver |
| After a restore, a job that the first list lacks has a gap as long as the backup is old | [Fixed](../bugs/bills/restore-drops-listed-energy.md) if a `jobs.db` is kept. It holds if none is |
| With no `slurmdbd`, requeues and reused ids give wrong bills with no gap | [One way is fixed](../bugs/slurm/requeue-in-outage-bills-the-queue.md). [The listed ones](../slurm-accounting.md#details-beyond-the-manual) were only read, and remain |
| Moves leave `power` unmeasured | Only read. A manager now keeps the last seconds of nodes that leave |
| A meter that always fails makes every bill a gap | Only read, and true. The parts' sum would leave out the rest of the node |
| Ended jobs' bills rise after an upgrade from 0.3.0 | Did not reproduce in `books-upgrade`, seeds 31002 to 31004. The roots' differing records are [fixed](../bugs/bills/old-records-differ.md) |
| After a restore, a job has two records of the same time | Did not reproduce in `books-restore`, seeds 31001 to 31005. The build that showed it was not tried |
| A denied end clears a job | [Fixed](../bugs/bills/denied-end-clears-job.md) |
| A job whose nodes boot has a mean and a peak that nobody measured | Only read, and true. It is not fixed; past.md says how both are estimated |
| Gaps of about 1 s with no fault | Not tried |
| A lost datagram leaves a second of `power` unmeasured | Only read, and true: a manager sends each second once |
| `throttled_s` is too low for jobs that dip on real nodes | Not tried |
| Energy counters fall back or count twice | Did not reproduce in `energy-from-recent-copy`. A loss of power was not tried |
| Wrong clocks misdate jobs | Did not reproduce in `step-missed-by-one-root`. [One way is fixed](../bugs/bills/restore-forgets-late-clock-step.md). Small steps, and those that all roots miss, were only read and remain |
| The first `usage` after an upgrade from 0.2.0 times out | Not tried |
| A user's number and name split a run | [Fixed](../bugs/slurm/number-then-name-splits-job.md) |
| `--watch` makes runs of 0 s | `watch-bills-suspension` is right. Its empty runs were not counted |

## Checks that were loosened

| Suspicion | Result |
|---|---|
| The billing seeds withheld fewer dates | Undone; see below |
| Five Slurm scripts were given a database | Three of the variants with none were run, and are right. `suspended-then-requeued-no-database` still accepts a gap that counts as node time |
| past.md dropped the 1% for nodes that drift or are cut off | The sentence is back. `TestBillsThatSeedsOnceFoundWrong` has that case |
| slurm.md no longer lists each wrong bill | Only read. It links to the list, whose cases remain |

## The billing seeds

Their lists again withhold every date of a job that has a guessed end. About 1% of the seeds with restores then failed, since a run that nothing dates ends at the list that lacks it.
Taking that time out of the node time was built and undone: `usage` then differed from the sum of the runs' lengths.
So the checker has one new rule. Such a run must pay nothing after its true end and have a gap from there, and may have one since the list before.

The seeds from 971000000 found [two wrong bills](../bugs/bills/copy-outlasts-its-run.md). Seven more failed:

| Seeds | Result |
|---|---|
| 971007427, 971008334, 971009030 | [Fixed](../bugs/bills/run-between-restores-lost.md) |
| 971001510, 971006774, 971009046 | [Fixed](../bugs/bills/undated-run-takes-successors-energy.md) |
| 971002315 | It still fails the check that a seed bills some energy, which was left as it is. No bill is wrong: the backup is from the first second, two restores keep no file, and all agents are killed twice |

Of the 7,000 seeds from 974000000, three failed, and led to [one fix](../bugs/bills/job-count-depends-on-order.md) and [another](../bugs/bills/gap-ends-a-reading-early.md).
The 10,000 from 974007000 then passed, with the checker unchanged. Two small fixes went in while they ran.

## The check of the promises

| Finding | Result |
|---|---|
| `J5-peak` in `books` 31004 and 64102, and `books-resize` 7330 | [Several causes were fixed](../bugs/bills/survey-ends-too-soon.md). The records do not show which it was |
| `J8-time` in `books-upgrade` 31005 | Did not repeat. That job ended before the last root was upgraded, so 0.3.0 had measured all of it |
| `J13-jobs` in `books-resize` 7330 | Did not repeat. [A cause that fits](../bugs/bills/job-count-depends-on-order.md) is fixed |
| `J6` in `books-delay` 64101 | [Fixed](../bugs/bills/list-undoes-dates.md) |
| `J11-twice` in `books-restore` 64102 | [Open](../bugs/bills/paged-search-repeats-runs.md): `paged-search-repeats-a-corrected-run` |
| `O4` in `books-restore` 64203 | [Fixed](../bugs/bills/second-restore-asks-by-an-old-tag.md) |
| `Q13` and `J5-peak` in `books-full-restore` 64207 | Not traced. A run of 0.37 s was dated 8 s early, and a peak was 0.7% too high |
| `P6` in `ops-resize` 7312 | By the code, both limits ended unmet, and the history now says `missed` in place of `replaced_by`. The check follows the manual of 0.4.0 |
| `L7` in most cases | A change of a limit now keeps its `--of`, and the check follows the manual of 0.4.0. Not every such finding was looked at |
