# How do jobs on one node divide its bill, and when is a service billed?

**Problem.** A node has one sensor, and its energy went whole to its newest job of the highest priority. Tenants with 50, 37.5 and 12.5% of a node's GPUs paid 15, 38 and 47%.
A run was billed on the day of its end, so a service that never ended was never billed.

## What a share is

Only the last of these was built.

| Option | Why not |
|---|---|
| A fraction of the node, paid whoever else is there | Each bill would need no neighbour. But a job alone on a node, which makes it draw, would pay an eighth, and today it pays all |
| Fractions, admitted by rank while they fit the node | It has the old rule as a special case. But each connector must know each node's size, and send fractions for each size |
| **Counts of GPUs and CPUs, as weights among the jobs that are there** | A job with no share keeps the old rule, so whole-node sites send and store nothing new |

The Slurm connector leaves out the share of a job that has all its nodes' CPUs. Otherwise a preempted job, which seems to run until the next list, would halve its preemptor's bill until then.

## Dividing

A fraction changes whenever a neighbour comes or goes. The mean fraction over a checkpoint would be simplest, but on paper it gives a neighbour's step of power to the wrong job for up to 2 s, which is several percent of a short job.
So a question is asked in portions, each with one fraction, and answers are scaled as they come. Once all have come they are joined into one count, or a wide job's owed time would break into hundreds of pieces.

Shares have a timeline of their own beside a run's nodes, since Slurm's hook is not told them: a run's first shares count from its start. Nothing is ever subtracted from a sum. A late share has the node counted again, as a late date does.

`TestSharedBillsMatchARecountOfEachMoment` plays 40 random histories with lost answers, elections and late ends. Each bill is within 10 J of a recount at every 100 ms, unless a crowded node answers for only a part of a half second.
On a real Slurm, `shared-node-bills-the-newest` has five jobs on two nodes, and each was within 3 J of its share.

## A job on every core

My first design passed all of that, and failed at the size of a real node. With 128 tasks on each of 16 nodes (`array-shares-its-nodes`), 89% of their time was still a gap a minute after their end.
A node answers six spans a grant, or about twelve a second. Before, only its newest job asked. Now each job asked about each other's start and end, with a slack of its own.

- A node with ten or more jobs is asked only about whole half seconds, which all its jobs have in common. A job takes its part of such a cell as if the draw were even.
- On other shared nodes the slack is rounded down to a few values.
- A manager names each span once in a grant, and keeps 1,024 questions for a node in place of 64.

Together these had the same tasks pay for 99.9% of the energy, with no gap, 6 s after their end. I did not time them apart.

## Months

| Option | Why not |
|---|---|
| A record that counts towards several days | It is still saved only at the end |
| Interim records of a run that goes on | Copies, corrections and restores all take a run to have one record |
| Cut only runs older than some days | Then a month's bill would be neither what was drawn in it, nor what ended in it |
| **Every run ends in the month's last millisecond, and another goes on** | It is a suspension of no length, which everything already handles |

The job keeps its tag, so its nodes and the estimator see no new job. The run keeps its rank on shared nodes. An entry cuts at most 20,000 nodes' jobs.

**Costs.** A job that runs over a month's end has two runs, and `job list` shows the second's start. A run is not cut if a restore has left it in doubt at that moment, or if over a minute past it was counted before the upgrade. It is then billed in the next month.
