# Losing no row of what people hand in

**Problem.** Six small files and three command lines were misread with exit 0, or refused for the wrong cause. The worst was a sheet that had been sorted with its header:
the rows above the header were taken for a title, and `--prune` removed those breakers' limits. All had one cause: a reader skipped or merged what it did not expect.

| question | choice | passed over |
|---|---|---|
| a line above the header | the caller says whether it looks like a row, and then it is read like any other | every line of the header's width: a meter's `Interval,5` above `time_s,watts` would be refused. Reading whatever parses: a row with a slip in it would still vanish |
| rows under another header | the table reader reports them. `circuit import` reads them or refuses, and `lab import` notes them | skipping them, which is the same loss |
| `gpu001-gpu032`, and racks in a row's list | the CLI asks the cluster for its nodes, and a registered name wins | teaching `hostlist` the range: a node may have that name, and Slurm means it so |
| a list that runs into the next column | refused if that cell names only nodes or racks outside the circuit | a note: the import would succeed with those nodes unprotected. Any known name: a `Row` column names the parent |
| two rows with one job id | see "Repeats or tasks" below | any overlap in time, as before: a million tasks in arrays of 100 were read as 10,000 jobs |
| a line break in `sacct`'s text | a short line continues the row before it, unless it has a job id | joining until the row is wide enough: a pipe in a command fills it early, and a row that was cut off would swallow the next |
| a flag given twice | one hook refuses it for every command | making `--daily` a list, which mends one flag of many |
| an offset on one of two times | refused, unless `--zone` says how to read the other | carrying the offset over: it cannot serve `--daily`, which outlasts a change of summer time |

The first rule for rows above a header wanted both a list and a limit. It still dropped a row whose limit was in a merged cell, and one that listed racks in a column of their own.

441 re-saved forms of nine files (sheets, job tables, a power CSV, an SWF log, a trace, a scenario and a cluster file) then showed no silent misread.

| input, single runs on a busy machine | time | before |
|---|---|---|
| `sacct`, a million jobs | 1.9 s | 2.2 s |
| a million tasks under 10,000 ids | 2.3 s | 1.6 s, and wrong |
| power, 3 million rows | 2.6 s | 2.6 s |
| 7,812 racks of 250,000 nodes, until saved | 1.0 s | 0.5 s, with no look at the nodes |
| the same with a row for each device | 1.9 s | refused |

## Repeats or tasks

The first rule judged each pair of rows: a repeat had the same dates, and was no neighbour in a site's own table. It was wrong both ways. `sacct --truncate` gives a job other dates in each
export, so their overlap counted twice, and equal tasks that were apart or under `sacct`'s headers counted once. No pair of rows can tell, because whether an id names one job is a property of the file.

A repeated header marks another export, and a task's or a step's id shows that ids are unique. Without either, each set of overlapping rows is searched for five signs of an array: a site's own headers, more than two rows,
neighbours, dates that no export would change, and jobs that ran beside them all the time and are listed once. Three signs are tasks, and one is a repeat unless it is the last. If no set is clear, or clear ones
disagree, the file is refused. A flag was passed over, since the default would still have had to guess. Refusing every such file would have lost exports joined with `--noheader`, which were read right before.

5,000 random jobs were exported as five overlapping days, with and without `--truncate`, and joined with headers, without them, and sorted. All six give the whole log's scenario; the first rule got the three truncated ones wrong.
A million jobs take 2.5 s, and took 2.1 s.

Two cases still look clear and are not, and only a note tells of them. Two equal tasks under `sacct`'s headers, with nothing else running, count once.
A site's tables that are joined with no header, and overlap only in arrays, count those twice.

## Jobs with parts

Slurm 22.05 runs the hook once for each component of a heterogeneous job, with numbers of their own that count up from the first. They are stored as `squeue` prints them, `50+0` and `50+1`, and `51` is found by that sum.
Storing the numbers would have lost which components belong together. The roots resolve a whole job's number, so a priority is one entry. A loop in the CLI would have needed no new format, but would
put a thousand entries in the history for one array, and leave the API without it.

An array task's own number bears no relation to its id, so it travels with the notice and is kept in the record. The index of ended jobs holds it as its value, which was empty, so it needs no new bucket and leaves with the record.
One pass over that index finds both parts and numbers, and replaced up to 1,400 searches by prefix.

A priority for an array is kept apart from its tasks. Copying it from a running task would fail for `--array=1-9%1`, where none runs as the next one starts. The roots never learn that an array is over, so they keep the
newest 100, and apply each only to the same user's tasks, in case Slurm uses the number again.
