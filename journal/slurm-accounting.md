# Dating runs by Slurm's accounting

**Problem.** Slurm runs no hook at a suspension, and notices get lost. Runs were then dated from `squeue`, which has only a total of time used, and clears even that at a requeue.
Each wrong bill had added a rule: a gang's time slice, a job's rank, a second guess for a booted node. Ten scripts still failed, two of them with no fault at all. One job paid for 25 s of which it ran 5.

## Where the dates come from

| option | finding |
|---|---|
| more rules for `squeue` | cannot work. A job that is requeued while suspended, and one that is resumed and then requeued, give the same two listings |
| the completion log (`JobCompType`), on paper | it has nothing of a job until that ends, and many sites leave it off |
| Slurm's `suspend_table`, by SQL, on paper | has every date in one query, but needs the database's password and depends on its schema |
| **`sacct`, with a search for suspensions** | chosen. `--truncate` gives each job's suspended time up to any second, so halving finds each edge, for all jobs at once |

Whole runs of `slurm reconcile`, against Slurm 22.05.8 and MariaDB, on 32 cores at a load of 70 to 90. Most of a call of `sacct` is a fixed wait: one took 0.19 s, with 0.013 s of CPU.

| case | calls of `sacct` | seconds |
|---|---|---|
| no suspension | 1 | 0.31 to 0.44 |
| the same, with 200,000 older jobs in the database | 1 | 0.31 to 0.43 |
| and 10,000 open rows | 1 | 0.47 to 0.51 |
| one suspension and resumption | 7 to 11 | 0.79 to 0.95 |
| a gang with three changes of turn | not counted | 1.25 |
| a day's backlog of 21,600 jobs | 29 | 6.8 |

The list is saved before any of that begins. These were timed before all time was read twice, which adds calls for each suspension of the last minute.

## What real Slurm did

| expected | found | so |
|---|---|---|
| a started job is in the database at once | it appeared after 3 s; `slurmctld` sends starts in batches | a missing row proves nothing |
| reading the last 15 s again covers that | not after an outage: starts and the queue are sent by two timers. In the run that was traced, the start came 4 s before the queue. The other order was blamed for a failure of `database-outage-leaves-gap`, wrongly: that script had stopped waiting too early. It has not been seen, but nothing rules it out | all time is read twice, at least 15 s apart |
| a database that answers is up to date | `slurmctld` keeps a queue while it is down, and works through it afterwards | unless `sdiag` shows that queue empty, the database is believed only up to its newest end |
| a job that ended in a period is listed for it | one that is requeued while suspended is dated as ending at its suspension, perhaps days before | the bookmark names the suspended jobs, and those that vanish are asked for by number |
| `--truncate` counts an open suspension | it counts it as running | its start is the job's start plus its time used plus its closed suspensions |
| one row for each run | a resize makes another, with the same start | they are joined |
| a secret `--delimiter` keeps names from forging rows | it would show in `ps` | the secret is in `SLURM_TIME_FORMAT`, and a date begins each row |
| parsable output is never cut | **wrong**, and the stand-in of the unit tests hid it: dates are cut to 19 characters, so with the secret each was a thousand times too small | each date is given a width |
| `-A physics` names the account | with a database, an unknown account silently becomes the default one | the scripts create theirs |

`squeue --array` dates the requeue of a task. Used always, it took a reconciliation from 0.3 to 1.2 s with 100,000 waiting tasks. It is now used only when a task that the roots have running is missing.

## How the roots take them

Three first ideas were dropped on paper.

- **Dates inside the list.** The list would wait for the database. They are a request of their own, and the list always says what it knows. So a site with no database, and one whose database is down or hides rows, take the same path.
- **Ages in place of dates,** as lists have. A request that is held up for 3 s would then move every right date by 3 s. The reader asks for the roots' time, and takes the least offset that its round trip allows.
- **A rule for each kind of event.** There are two edits of a job's timeline, *cut* and *fill*, and both leave alone what is right already. Any word can therefore be repeated, by either controller.

A total that agrees with the runs, to 1.5 s, confirms them. One that does not gives node time with no energy. The old rules charged that energy if one suspension could explain the total, which is wrong whenever
there were two. That is the price for a site with no `slurmdbd`: up to 30 s before each suspension is now a gap.

A random test plays 600 s of starts, suspensions and requeues, loses a third of the notices and a third of the readings, and compares each second with the truth. Its seed 9 found that a suspension of no length,
at the end of a period, kept the time before it undated. With that mended, 3,000 seeds pass.

## What the scripts then found

| script | finding | change |
|---|---|---|
| `gang-of-four-unbilled` | undated time was put at the end of its period. An end that Slurm dated at the last suspension then cut a whole turn off: 15 s for 20 | it goes at the period's start |
| `held-on-real-slurm` | a total within 1.5 s of its whole period was taken as dated, a rule that would seldom apply | the rule went |
| `id-reused` | it wanted a charge for a job whose end nothing dates, with no list before | the script now lists the job once, as the timer would |

A missed start used to be a second run, with no energy. It now moves the start of the job's one run.

On the roots' loop, 500 suspensions take 8 ms, and a list that ends 10,000 jobs 63 to 74 ms, about a third of it for dating (`BenchmarkDating`, at a load of 80).

## Sites with no database, again

A review found two scripts weaker than they had been released: `id-reused` had gained a list, and `suspended-time-billed` a database. Both are back as they were, and the product changed instead.

| wrong guess | change |
|---|---|
| only accounting dates a suspension | `scontrol show job` has each job's last suspension or resumption. The list asks for it, for 0.5 s at most, if the job's state is news or it has just ended. In `suspended-time-billed` all four jobs now have no gap. A job can forge that line in its name, so two dates count as none |
| a job that was last seen suspended, and then got an end notice, may have run until then | that gave a job which was requeued while suspended three times its node time, as a gap. It now gets none, unless its scheduler gives no totals at all |
| a job whose id another has taken ended at an unknown time | true, but the other job's notice would have ended it at that start. A list now does the same, so the bill does not depend on which told |

`held-on-real-slurm` demanded a gap for time that is now dated. It now demands Slurm's time to 1.5 s, and its energy.

## Details beyond the manual

A site without `slurmdbd` keeps the gaps. There, these events also leave no trace:

| between two reconciliations, a job | result |
|---|---|
| is suspended by hand, requeued and released; or is suspended, ends, and is dropped after `MinJobAge` | it pays for that suspension. Reconciliation warns of a `MinJobAge` under 60 s |
| is resumed, and then loses its end notice or shrinks out of the hall; or has a turn in a gang and is requeued | it does not pay for that time |
| starts, ends and is dropped, and both notices are lost | that run is in no record |
| starts, is suspended, is resumed and ends, and both notices are lost | the same |
| is forgotten by `slurmctld`, which gives its id to another job | it pays until that job's start, if the hook tells of that or no list has seen the first job. Otherwise the time since the last list is a gap |
