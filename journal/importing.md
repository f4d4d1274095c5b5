# Turning real logs and power traces into scenarios

**Problem.** Real files should import with no editing and no options, and give a run that tests something. Four were tried:
a year of Theta (SWF, 23,911 jobs), 100 jobs from Groningen's `sacct`, a 64-node MLPerf training run read every 2 s, and
one Aurora node read every 50 ms under 18 caps. Each imports in 0.02 to 0.14 s.

| question | choice | why |
|---|---|---|
| which part of a log | the 24 h in which most jobs start, in 60 s | Groningen's jobs are spread over 11 months, so most days are empty. This gives 29 of them, and 381 of Theta's |
| which nodes | fresh ones; a job that does not fit waits | SWF names none, Slurm lets jobs share a node, and Theta's log overfills its machine |
| which cap | floors plus 85% of the mean demand above them | a fixed 2.5 kW a node, as at Halcyon, would be 10.9 MW for Theta's day, whose mean demand is 10.2 MW. A cap that seldom bites scores well and shows nothing |
| a trace's speed under a sped-up log | its own | at 1,440 times, all of MLPerf's 114 s would pass in two sensor readings |
| a trace's scale | 99th percentile to 3.1 kW | MLPerf's nodes peak at 6.2 kW. The maximum would let one spike set the scale |
| Aurora's 18 sweeps | time going back starts a run; jobs take runs in turn | averaging them would erase the phases |

A scenario has one power curve for a job, so 64 measured nodes become their mean, a `spread` (0.017 for MLPerf) and a `noise`
(0.046). The nodes' own curves are lost. The Aurora readings were taken under caps, so they are draw, used here as demand.

## What went wrong

- Every job first played the trace from its start. MLPerf idles for its first 16 s, longer than most sped-up jobs last, so Theta
  with that shape hardly left its floors (default cap 7.0 MW, against 9.4 MW with steady power). Jobs now start at scattered points.
- 113 re-saved forms of the four files found one silent misread: seconds in a column named `time_ms` gave a flat trace. A run under
  half a second is now refused. A mistyped node name also made a node of one reading, which moved the cap by 1%; such nodes are dropped.
- `sacct` prints free text raw, and a `|` in it shifts the columns after it. Such a line was first refused, on the ground that nobody can know which column
  has the bar. That does not matter: between two columns of free text all others move by one distance, and the times and the size fit at only one.
- Twenty more files in the form of real tools' output found eleven silent misreads, so the importer now always says which columns it read.

| misread | choice | passed over |
|---|---|---|
| several rows for one instant, of which the last counted | sum by device, then the mean by node; rows under unknown names are averaged | refusing unknown columns: the scale is normalised, so a mean and a sum give the same shape |
| a wrapped counter set the scale of a 60-row file | leave out what is impossible, or a lone spike | a lower percentile, or any multiple of the median alone: a GPU that idles at 60 W and works at 700 W would lose its work |
| jobs that share a node each got one | hand each node on, in order of start, which keeps node-hours exact. Groningen's day has 4 such jobs | sizing the machine by distinct names: the jobs would queue for it |
| a suspended job ran throughout | play it for its `Elapsed`, and pause it whenever it would make the machine larger than it has to be | playing it in one piece from its start, since no log says when it was suspended. That had the node-hours right, but it overlapped the job that had displaced it: 128 nodes for a machine of 64 |

Re-saved forms of fifteen logs and traces showed no further silent misread of a number. One was found by thinking on from them: a German spreadsheet's `950` and `1.200` in one
column made the peaks the troughs. It is refused when no other cell has a decimal point. A real `sacct` of a job that was suspended for another imports with the right size.

| input | CPU time | memory |
|---|---|---|
| the four real files | 0.03 to 0.15 s | up to 61 MB |
| `sacct`, 100,000 jobs | 0.8 s | 210 MB |
| `sacct`, 2.5 million jobs (176 MB) | 5.0 s | 1.4 GB |
| SWF, 3 million jobs (165 MB) | 4.6 s, from 8.8 s | 1.1 GB, from 1.9 GB |
| power, 7 million rows (200 MB) | 7.6 s | 1.3 GB |

These are single runs on a busy machine. The SWF reader had copied its list of jobs and indexed them all for bursts that most logs lack.

## One table reader

The importer, a node's trace and the auditor's settings files each split lines in their own way. `internal/base/table` now does it for all, and for circuits.
Handing the whole stream to `encoding/csv` was passed over: with lazy quotes one stray quote swallows every later row, and with strict ones `19" rack` is refused.
So a row is a line, unless strict CSV says that its quoted cell goes on. Lines come in blocks of 64 KiB that share one string, so a row without quotes allocates nothing.

That `sacct` may print 2,048 nodes as `2K` is from memory, and was not seen here; it is read that way.

## Details beyond the manual

| the log has | the scenario gets |
|---|---|
| one job twice, as two joined exports do | one job |
| an array's tasks under one id | a job for each. If they cannot be told from repeats, the file is refused: add a column `array_task_id` |
| several clusters, by `Cluster` | all their jobs on one machine. Equal ids and node names in different clusters stay apart |
| a line break in unquoted text, such as `SubmitLine` | a refusal that names the columns to leave out |
| jobs that share a node, by `NodeList` | the node once, for the job that had it first. Without that column it counts for each |
| a job with no end that is over a month old, and twice as old as any other job ran | a note with its id, and no job: the scheduler has lost its end |
| a suspended or preempted job | a job that runs from its start for as long as it ran, by `Elapsed`, `Suspended` or its bursts. It pauses while others need its nodes, and goes on as `ID-2` |
| a change of the clocks, in dates without a zone | each job's length by `Elapsed`. Later jobs start an hour off |
| a separator in a job's name, constraint or comment | the job, unless its times or size could be read in two ways |

- A note names the first line of the readings that are left out: negative ones, those over 20 kW and ten times the median, lone spikes of
  over four times the rest, and those of a sensor that is stuck high or reads about 0 while others work. If over 5% are impossibly high, the file is refused.
