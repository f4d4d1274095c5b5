# A job that ended while no root led paid for the outage

**Found** by reading [the rule of witnesses](witnesses-of-lost-time.md), and then shown in the simulator and on real processes.

**Causes.** Managers go on granting for about 3.5 s after the last root has died. No end can reach those grants, yet they vouched for the job.
And since the nodes had kept the job to their last grant, it counted as having outlasted the restore. A list that lacked it then ended it at the list's time, and not as a guess.

**Fix.** A grant's deadline is at most `RootTerm` after the leader's last confirmation. So the agent knows from the deadline up to when a root led, and vouches only that far.
And if the first list after a restore lacks a run and gives no date, its end is guessed whatever its nodes say. Nothing new is sent or stored.

**Test.** `TestAJobThatEndsWhileTheRootsAreDownPaysOnlyUntilTheirCrash`. The roots crash at 40 s, the job ends at 41 s, and the restore is at 55 s.

| The first list comes | Energy until, before | Node time until, before | Both, now |
|---|---|---|---|
| at 56 s, before the nodes answer | 43.5 s | 43.5 s | between 39 and 40 s |
| at 80 s | 43.5 s | 80 s | the same |

**Wrong guesses.** The suspicion was of energy up to the restore, above all with `when_cut_off: keep`. But grants stop after the same 3.5 s there.
With no restore the bill was as documented: a gap since the last list, which counts as node time.

**Cost.** If the grants stop while a root still leads, as when a node is cut off, the last 1.5 s before a guessed end become a gap.
The simulator's restores with no outage do that, so two of their cases now expect 1.5 s less, and a third restores 1.5 s later.

**Rejected,** by reasoning:

- Taking a fixed `RootTerm` off each witness. It would lose 4.3 s where this loses under 1.5 s.
- Counting no energy under those last grants. Every job that really ran on would lose it too.

**A review of the two seeds** that [failed on the way to the last fix](gap-after-guessed-end.md), played again with dates withheld by job. In 971000487 the run has no energy at all, and in 971000994
none after its last list, 3 s before its real end. They have 2 s and 7 s of gap after that end, which count as node time. That is the rule for an undated end, so neither shows a wrong bill.

## A notice that was lost before the crash

A job whose end notice is lost stays in the log, and in the grants, until the next list. If the roots crashed first, and nothing dated the end after the restore, it paid until the crash
(`restore-bills-lost-notice`). With no restore its gap would begin at the last list, but the restore has lost that date.

**Fix.** If the first list after a restore lacks a job, it pays for no time after the last list that the backup knew. The later sums are kept, so a date brings them back.
A job that the list still has, or whose end notice comes, pays as before. So does any job if the backup knows of no list, since such a site has only notices to go by.

| `TestARestoreBillsNoTimeAfterALostEndNotice`: it ran for 33 s | Measured, before | Now |
|---|---|---|
| the backup has it, and a list 22 s after its start | 40.5 s | at most 22 s |
| only a file has it | 39.4 s | none |
| a later list dates its end | 33 s | 33 s |

**Cost.** At a site with no `slurmdbd`, such a job has a gap as long as the backup is old, to avoid a charge of at most 30 s. That includes a job whose notice did arrive, if the restore lost its record too.

**What failed.** At first the job lost its time before the backup too, since old sums had been joined across the list. They are now kept apart there.
The script first took its backup before the cluster's only list. That case is still billed, by the last rule above, and stays open as `restore-loses-every-list`. The script of the fix lists first.

**Rejected,** by reasoning: the date of the last list in every grant and every file's copy, which is exact but adds to the commonest message; and a fixed 2 minutes before the guessed end, which is wrong while reconciliation fails.

## Left open: two restores

`second-restore-adds-node-time` came from a record of 25 random jobs through two restores on real processes. A job that ran for 26.4 s had 31.7 s of node time, and no energy that was not its own.
It had ended in the first outage, so its nodes had kept it, and the first restore's grants vouched for it until a list came. The second restore lost that list, and every `jobs.db`.
