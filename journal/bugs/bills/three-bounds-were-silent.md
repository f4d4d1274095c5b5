# Three bounds changed bills with no word

**Found by** a model that read the [bounds](../../bounds.md). None was shown on real processes.

| Bound | What went wrong | Fix | Test |
|---|---|---|---|
| About 30,000 kept records after a restore | They were reopened in the order of their ids, so the newest of the rest was recent, and dates added almost no lost time | The newest come first, and `bills_incomplete` says when room runs out. Dates still add no job before the newest of the rest | `TestOfManyRecordsFromBeforeARecoveryTheNewestComeFirst`, `TestKeptRecordsThatCannotAllBeCorrectedAreReported` |
| `maxEndedSpells` | A count that came 128 spells late named the cap for the site or a recovery | Up to 512 are kept for two minutes, which outlasts the usual counts. A later count still misnames its cause, and raises `bills_incomplete` | `TestASpellOutlastsTheUsualCountsAndALaterOneIsReported` |
| Kubernetes' `mostShares` | Past 1,000 kinds of share in one job, the rarest were given the most common one | All are rounded until they fit, by under 0.5% for up to 240 CPUs | `TestAJobWithMoreKindsOfShareThanTheRootsTakeKeepsEachNearly` |

## Left

- **Dates before the kept records that have no room** add no job and no gap: `too-many-kept-records-hide-a-dated-job`. The book cannot tell such a job from one whose record it lacks. Adding each as a gap, for `doubleOf` to take back, would flood the book and could leave node time in two records.
- **Kubernetes' `mostSteps`** dates a job that changed over 150 times in one outage in longer steps, silently. This was only read in the code, and a script would need an outage of well over ten minutes. Marking each long step's nodes as unsure doubles the steps, and past 64 such marks the book makes all their time a gap. Neither that nor the mending of the first item was built.
- **Slurm's `mostSuspended`** was read too, and is not silent. Past it, a job that is cancelled while suspended keeps the gap that the list gave it.
