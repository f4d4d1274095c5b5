# A restored run had too much of the lost time, or too little

**How it showed.** A backup that was restored twice billed an ended job for its successor's time (`second-restore-bills-next-job`).
After a crash of all roots, a job newer than the backup had 20 s of its 38, and no gap for the rest (`crash-and-restore-hide-a-gap`).

**Cause.** Three rules said how long a run had lasted in the time that a restore loses. A run from the backup went by its time measured, a run from a kept `jobs.db` by that file's copy,
and agents believed every grant that named the job, [unless the node had been idle since](restored-run-had-ended.md). But a restored cluster's grants only repeat its backup.

**Fix.** One rule: a restored run has as much of the lost time as a witness vouches for. It pays where grants vouch, and the rest is a gap.

- Grants of the epoch that last knew the job vouch for it. Those of another epoch do so only if the node had kept the job until that epoch.
- A file's copy vouches up to its date, so none is made of a run in doubt. A run keeps its copy until its record is saved.
- A guessed end moves to the latest witness, even one that speaks after the record was saved. A run that only a file has is revived as one from the backup is.

The rule for idle nodes, the guess from time measured and the separate copying at a stop are gone.

**Test.** `TestARestoredRunLastsForAsLongAsAWitnessVouchesForIt`. Its last three cases were predicted from the rule, and had not been reported.

| The job | It ran | Its record before | Now |
|---|---|---|---|
| had ended, and is restored twice | 33 s | went past its end | 33 s |
| is newer than the backup, and its copy is old | 31 s until the restore | 20.6 s | 31 s |
| is newer than the backup, and ends just before the crash | 33 s | 20.6 s | 33 s |
| is cleared away by a list before its nodes answer | 33 s | 2.5 s | 33 s |
| is in the backup and a file, and its agents restart | 33 s | 2.5 s | 20 s |

Billing seeds from 960000000 on restore one backup up to three times, after outages of up to 6 s. Half of them hold back the lists, whose dates would hide a wrong guess.
The 2,000 seeds from 960000000 pass; a third of them have restores.

**Rejected,** each by reasoning and not by a trial:

- A gap up to the restore for every run whose end is lost. A gap counts as node time, so a restore a day later would add a day to jobs that had ended.
- A new tag for each job at a restore. A second restore would then take a job that really ran on for one that had left.
- Believing only the backup's epoch. A job that runs through two restores would lose the energy between them.

**Left, and [since fixed](gap-after-guessed-end.md).** A crash of roots and agents lost up to 40 s with no gap, and a host whose guest had half its nodes looked ended.
Grants now [vouch for less](end-in-an-outage.md): not for an outage, nor for the time after the last list if the job is then found gone.

**Cost.** Format 4 has five more optional fields: `Revival.Epoch` and `Vouched`, `Count.Vouched`, and `Inheritance.Tag` and `On`. A span and a tally each have one more number, of one byte outside restores.
