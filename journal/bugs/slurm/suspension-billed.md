# A job was billed for time in which it was suspended

**Found** by reading the code, and by a review of the gang scheduler's case, both by models. Each was then shown on real Slurm.

**How it showed.** A job that had run for 10 s, and was suspended by hand in between, was billed 26 s. One that took turns with another in a gang ran 21 s and was billed 41 s.

**Cause.** Slurm runs no hook at a suspension or a resume. The roots dated a suspension by the list that showed it, and a resume by the list before. When a preempting job ended, they resumed every job behind it, and a gang resumes one.

**Fix.** `squeue` gives each job's time used, which stands still during a suspension. A list carries that for each job that was ever suspended, and each run is as long as
the figure has grown. Where nobody knows which part of a period was the job's, that time is a gap. A list also shortens a run that a notice has ended since the last, and that record wins over the longer one.
These are lengths and not dates, so a step of the roots' clocks changes none.

A job that an end notice resumes may have had turns in its gang since the last list. The script showed that as 5 s too little, so that time is now a run of its own.

**What that broke,** as an independent test on real Slurm found, by a model:

| script | cause | fix |
|---|---|---|
| `late-list-wipes-energy` | A shortened record always won, even that of a root with no tallies | It counts as worth 5% more than it had measured before |
| `restart-keeps-suspension` | A book forgot a complete run after 30 s, or at a restart | It keeps and saves one until the next list, for 5 minutes at most |
| `gang-of-four-unbilled` | Suspended jobs could name each node only twice | They may name it eight times |

The tests are `TestALateListCorrectsARunAfterARestartAndLosesNoEnergy` and `TestAGangOfFourOnAllNodesIsFollowed`; `gang-turn-before-end-unbilled` shows the turns before an end notice.

**Rejected.** Sending the time used for every job. It is in whole seconds, where notices are exact, and Slurm is understood to reset it once a job's nodes have booted.
Guessing which job of a gang resumes: the list corrects a wrong guess either way.

**Test.** `TestASuspendedJobIsBilledTheTimeThatItsSchedulerCounts` and the three after it, and `TestOnlyJobsThatWereEverSuspendedAreListedWithTheirRunTimes`; `suspended-time-billed`, `gang-time-billed`.

**Left.** [A requeue hides a suspension or a resume](requeue-hides-suspension.md).

**Cost.** A bill that is read within 30 s of a suspended job's end can still fall. Jobs in a gang have many runs, and much of their energy is a gap. Roots must be upgraded before the reconciliation, which sends `ran`.
