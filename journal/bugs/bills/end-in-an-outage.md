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

**Left open** (`restore-bills-lost-notice`). A job whose end notice is lost stays in the log, and in the grants, until the next list. If the roots crash first, and no later list or accounting
dates the end, the job pays until the crash: up to 30 s with the packaged timer. The restore has lost the date of the last list, so the gap cannot begin there.
Beginning it at the backup's last list would take up to a day's energy from every job that ends in the outage. An exact fix needs that date in every grant and every file's copy.

**A review of the two seeds** that [failed on the way to the last fix](gap-after-guessed-end.md), played again with dates withheld by job. In 971000487 the run has no energy at all, and in 971000994
none after its last list, 3 s before its real end. They have 2 s and 7 s of gap after that end, which count as node time. That is the rule for an undated end, so neither shows a wrong bill.
