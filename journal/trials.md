# What finds a parallel job that the networks hold down?

A [hidden rise](bugs/sharing/hidden-rise-holds-a-job-down.md) cannot be seen in any reading, so only an experiment finds it. A *trial* raises a whole job, and the question was how to make that cheap.
Trials end the debts that lasted for good. They do not keep every debt under 10 s.

## The argument

A job is owed only what it has wanted for a second and a lap, so a job that dips is owed little. One that is throttled through that time has a slowest node, which never waits and so is pinned. Its settings hold its draw still.
So only a job with a still draw, a pinned node and little unused needs a trial. It gets one within 8 s, and each round that its draw follows triples the raise.
A job of 16 nodes is offered 2%, 8%, 26% and 80% of its range in all. A round takes 0.6 s on `inband`, 2.7 s on `gpu` and 4.3 s on `bmc`. After the first or second, the networks see the draw follow and leap by themselves.

On `inband` that bounds a debt at 8 s and four rounds, less the 1.3 s before it counts: about 9 s. On slow devices the same sum is over 10 s, so there it only bounds the time.
The argument also fails if noise hides a round's outcome or the job's waits leave over 6% unused, and while watts are scarce the gap is 32 s.

## Options

Figures are simulated, one run a file. The *hard* files have 128 nodes in up to eight jobs that rise, creep or dip, with up to 10% spread and 8% noise, beside a job that wants all that is left.
These 68 a device include all that broke before. The *mixes* are 18 files a device of `make_lockstep.py`. Each row adds to the one above, and cells are `bmc`; `gpu`.

| Design | Hard files broken | Their work lost | Mixes: work lost |
|---|---|---|---|
| No trials | 10; 8 | 5.94; 4.47 | 6.01; 5.15 |
| Every job with a pinned node, by 2% and then fourfold ("Try raising every job that has a pinned node as a whole") | 13; 0 | 4.42; 3.37 | 6.63; 5.63 |
| Only if under 4% is unused, and threefold | 5; 0 | 4.79; 3.55 | 6.32; 5.33 |
| Only if its draw stands still | 3; 1 | 4.97; 3.73 | 6.13; 5.23 |
| Less for large jobs, seldom while watts are scarce, and up to 6% unused | 2; 1 | 4.93; 3.69 | 6.14; 5.23 |
| A trial ends once its raise has freed the job | 3; 0 | 5.00; 3.64 | 6.07; 5.18 |
| **More for small jobs, against their mean draw** | 1; 1 | 5.03; 3.58 | 6.09; 5.21 |

The first design's breaks on `bmc` were mostly new ones: a job that left a dip seemed to follow, and its leaps took what others were owed.

| Tried and dropped | Result |
|---|---|
| Holding a job at what it drew in a trial, until the next | No fewer breaks. The networks follow by themselves |
| Rounds that do not grow | 3 and 1 broken, against 3 and 0, for 0.06 less work lost on `bmc` |
| A trial every 16 s | 5 and 3 broken, for 0.08 and 0.03 less |
| No trials for jobs that came with no notice | 5 and 2 broken, for 0.02 less |
| Training `slow` for 1,400 more steps, with trials and lessons of climbing jobs | The loss of 3,000 lessons went from 4.79 to 4.84. The gradient cannot see what an experiment would have shown |
| The same for `lagging` | From 2.41 to 2.37, but as many files and seeds broke `reuse` in the product |

## On fresh seeds

The hard files above chose the design, and flatter it. These 60 a device are new. Cells are the files that broke `reuse`, and then the work lost and the energy misplaced in the 48 with parallel jobs.

| | 0.6.0 | With trials, and no [long past](long-jobs.md) |
|---|---|---|
| `ideal` | 0; 1.69; 0.50 | 0; 1.65; 0.51 |
| `inband` | 2; 2.65; 1.54 | 3; 2.61; 1.57 |
| `gpu` | 6; 4.77; 3.01 | 2; 4.09; 3.05 |
| `bmc` | 3; 5.01; 3.32 | 3; 4.70; 3.50 |

Those eight breaks were not traced. Writes rose by 2 to 12%. Twelve files with jobs of an hour, three on each device, all kept `reuse`.

Ten new seeds of `lockstep-day`, from 770001, lost 4.55 to 5.90% of their work. **One broke `reuse`,** and eight of the others owed no job over 1.2% of its ranges.
0.6.0 played the first two, broke it in both, and lost 5.58 and 5.19, against 5.50 and 5.18.

## What stands in the way

**Jobs that come with no notice.** The break in 770007 was one of ten nodes in three places, which was owed for 11.1 s (`unannounced-crumbs-climb-slowly`). Nobody knows that its nodes belong together, so each judges a round by its own noisy reading, and one that stops stalls the rest.
Trying them in every cycle did not help: 1 of 100 such files broke, against none ("Try nodes with no job in every cycle, and with a looser test of stillness"). A verdict that is shared by all nodes with no job, through the root, was not tried.

**Noise.** The mean draw of eight noisy nodes varies by about 1% of their range, which is half of what a first raise gains (`hidden-rise-is-found-late`).
Of that script's 64 runs, 3 break `reuse`. With a raise that is 1.8 times as large 1 does. With half as much of it to be drawn, or a looser test of stillness, 2 do, and with more left unused 3. None ends the breaks, so none was kept, and their costs were not measured.

**Work lost on `lockstep-day` did not fall.** On eight days of 1,920 nodes, the jobs drew 98.2% of their ideal energy, and `low` jobs 94.7%. Jobs with 0.5% noise lost 3.2% of their work, and those with 4% lost 6.2%,
since due work assumes shares that follow each node's noise at once.
