# What does a bill say when a neighbour is in doubt, or a restore has kept its record?

**Problem.** About 7% of the billing seeds with a restore failed, although their checker excused every job whose start a restore had lost, and any gap after one. On real processes a small job paid eight times its share with no gap.
Two things were behind most of it. A doubt about a neighbour had three treatments: a whole gap, a part of the measured time moved into the gap, and none. And a record that a `jobs.db` had kept was frozen unless it was plain: unshared, with a known end and no gap.

## A neighbour that may not have run

| Option | Verdict |
|---|---|
| The shared time is all a gap | It was the rule for undated time. It gives up the share that is surely owed |
| Pay the share, and move measured time into the gap | It was the rule after a restore. The mean then passed the peak, and the gap was worked out from neighbours that the book forgets after an hour |
| Count the time again whenever a doubt ends | Not built. Each restore's first list would ask the agents about all time since the backup, which they may have forgotten |
| **Pay the share, keep the measured time, and add to the gap what the rest may be worth** | Chosen |

Each count carries that gap, so it outlasts the neighbour, and a recount that is missed leaves a gap and no wrong bill. Only the doubt about jobs that still run after a restore is added when a record is made, since the first list ends it with no recount.

**Cost.** `measured_s` and `gap_s` can add up to more than a run's length, as they already did after a guessed end. A job that follows one with an undated end on a shared node pays less than it owes, and has a gap until a date comes.

## Kept records

| Option | Verdict |
|---|---|
| Files keep whole runs, and a restore takes the book from them | Not built. It is the plainest, but files of 0.6.0 and backups would still need all of today's code |
| A kept record becomes an ordinary run with one counted slice | Not built. A list that ends the backup's old jobs would have their successors counted again, and lose what the agents have forgotten |
| A record stores the fractions that it assumed, and the leader compares them with the book's | Not built. The book knows less of shares that changed than the record did, so right records would be doubted |
| **Every kept record goes back into the book. A date that contradicts what the files had of a job marks its neighbours' sums** | Chosen |

A marked sum gets a gap at once. Once its own job is dated, its nodes are asked again, and the fuller answer stands. Since the book then answers for all records, dates can add a job that no log had, also before the backup.

**Cost.** Reopened records take up to half of the book's room, which is about 30,000 runs, for an hour; any more stay frozen. For an hour after a restore, each list and each call with dates walks the book once.

## Wrong guesses

- I took the failing seeds for one cause. Of 14, five had a frozen share, five a month's end in the lost time, and the rest a job that dates could not add.
- I let a reopened record drop its `Afterwards`. A root that had the record only from the book then held another than its peers, which seed 980000731 showed.
