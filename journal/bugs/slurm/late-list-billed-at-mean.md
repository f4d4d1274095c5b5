# A job whose end came in a late list was billed at the wrong mean

Found by an independent test of the jobs' records, by a model.

A list dated a job's end over 55 s back. The job got 111 Wh for 201, with no gap. The closed tally was refused as
too late, but the open one already stored also ran past the end, and that time was taken off at the tally's mean draw.

A tally is now left as a gap if the time to take off that way is over 2 s and over 2% of the job's own. The cost: such
a node's energy for the job is unknown. A long job keeps its energy, with an error that this share limits.

`TestATallyThatRunsFarPastALateEndIsAGap` and `faults/slurm/late-list-bills-mean.sh` show it.
