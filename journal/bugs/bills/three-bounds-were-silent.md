# Three bounds changed bills with no word

**Found by** a model that read the [bounds](../../bounds.md). None was shown on real processes.

| Bound | What went wrong | Fix | Test |
|---|---|---|---|
| About 30,000 kept records after a restore | They were reopened in the order of their ids, so the newest of the rest was recent, and dates added almost no lost time | The newest come first, and `bills_incomplete` says when room runs out. Dates still add no job before the newest of the rest | `TestOfManyRecordsFromBeforeARecoveryTheNewestComeFirst`, `TestKeptRecordsThatCannotAllBeCorrectedAreReported` |
| `maxEndedSpells` | A count that came 128 spells late named the cap for the site or a recovery | Up to 512 are kept for two minutes, which outlasts the usual counts. A later count still misnames its cause, and raises `bills_incomplete` | `TestASpellOutlastsTheUsualCountsAndALaterOneIsReported` |
| Kubernetes' `mostShares` | Past 1,000 kinds of share in one job, the rarest were given the most common one | All are rounded until they fit, by under 0.5% for up to 240 CPUs | `TestAJobWithMoreKindsOfShareThanTheRootsTakeKeepsEachNearly` |
