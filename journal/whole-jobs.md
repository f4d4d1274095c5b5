# How does a job's part in one enclave learn of the rest?

Managers send the root a few numbers for each job that spans enclaves, and get the whole job's back. That saves 0.2 of a point of work on most slow machines, and about 2 on `lockstep-day`, whose jobs are scattered.
All figures are simulated, one run a file.

## The problem

Each enclave guessed a job's want alone, and the poorest set its pace. Redividing each job's watts afterwards [had put that at 1.7 points](trained-policy.md).

## The design

| Choice | Why |
|---|---|
| At most 40 parts a message, the largest, five times a second | The root's work follows enclaves, and not nodes or jobs |
| The root only answers | A manager of 0.5.0 never asks, and a root of 0.5.0 skips the question. Nothing reaches the log |
| An answer has the asker's newest part | The asker can take its own part out, so a change that all parts see at once is not held back by older news |
| Halls name a job by its name and the five minutes in which it started | Two schedulers may give out the same name. A start that straddles two such periods is not pooled across halls |

A root of 0.5.0 logs "unknown kind" every 10 s while a newer manager asks it. Both mixes of the two releases served a job across two enclaves on real processes.

## The result

This is the whole `lockstep-day`, which the messages were not tuned on. The last two rows also had a [dead band](cost-of-a-move.md) on `bmc`, which was not kept. Halls have a test, but no figures.

| `work_lost_pct` | `bmc` | `gpu` |
|---|---|---|
| 0.5.0's estimator | 17.61 | 14.64 |
| The trained one, with no messages | 15.92 | 13.26 |
| With them | 13.54 | 11.62 |

Only the last run on `bmc` kept `reuse`. In each of the others some job was owed too much.

## What to do with the answer

These are changes of `work_lost_pct` on the files that were tuned on. *Spans* are 24 machines of 256 nodes, with jobs of 12 to 150. *Days* are 4 of `lockstep-day`, cut to 512 nodes. Standard errors are 0.1 to 0.4.

| Spans / days | `bmc` | `gpu` | `inband` |
|---|---|---|---|
| 0.5.0's estimator, lifting each part to the job's mean | −0.41 / −0.77 | | |
| Also lowering the others to it | −0.23 / −0.76 | | |
| Lifting to the highest part | −0.45 / −0.09 | | |
| Lifting halfway to the highest | −0.41 / −0.42 | −0.35 / −1.51 | +0.29 / +0.13 |
| Lifting only jobs that have shown waits | −0.33 / −0.12 | | |
| **The trained estimator, which learns how far to follow** | −0.22 / −0.66 | −0.24 / −1.47 | / −0.34 |

The rules by hand also broke `reuse` in one or two tests, and were dropped with that estimator. A job's parts also get their watts at different times.
We guessed that the root could mend that by splitting short room in proportion. On 68 files on `bmc` that changed the loss by −0.06 to +0.14, and it was not kept.
