# A suspended job lost up to 30 s of its bill

**Found** by reading the code, by a model, and then shown on real Slurm. The second row came from a script's control run.

| how it showed | cause | fix | test |
|---|---|---|---|
| A job that had waited for a boot had its node for 30 s, and was billed 18 s with no gap | Slurm counts the time used from the end of the boot, and the roots added it to the start notice | A list also says how long ago Slurm began to count. That dates the suspension of a job whose start notice was lost too | `TestAJobThatWaitedForABootRunsUntilItsSuspension`; `booted-job-loses-time` |
| A job that one list had as suspended, for under a second, lost all the time until the next | So short a suspension does not show in Slurm's whole seconds. The next list gave no time used, which was read as a requeue | A job that runs on with no end notice has that time as a gap | `TestAJobWhoseSuspensionWasTooShortForItsSchedulersTimesLosesNoTime` |

**Cost.** One more number for each job in a list that was ever suspended.

**Left.** The second fix covers suspensions by hand, and not those for another job.
