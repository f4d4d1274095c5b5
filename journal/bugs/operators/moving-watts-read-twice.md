# `limit show` said that a limit which held had been broken

**Found** by comparing it with a lab's record, under jobs that swing.

**How it showed.** The devices never drew over 480 kW, and it gave a peak of 526 kW and 2.5 s over. With one job that swings and one that fills its dips, it gave 342 kW under a limit of 270.

**Cause.** The leader adds up readings that are up to a second apart. Watts that have just moved are in those of the node that gave them up, and of the one that got them. A circuit's settings were summed in the same way.

**A first fix, which was a filter.** While the settings fit, a sum beyond the sensors' error counts as over, and as a peak, only if a device is blamed by the next sample or the sum stays there for 2 s. A circuit's settings are bounded by its ledger. The two cases now give 485 kW and 269 kW, with no time over.

Two smaller ones had the same effect, and their time is now unmeasured:

- After a restore, nodes that had yet to answer counted at their highest settings. That gave a peak of 159 kW for a machine that drew under 80.
- A manager of the last release gives a circuit's joules over a second or more. Read as watts, those put a circuit over its limit throughout.

**Its cost.** An overdraw that was too brief for its agent to report was not in the record either. Under the ceiling, a peak could still have some watts twice.

**Fix.** Agents [divide their energy at common seconds](../../draws-past.md#sums-of-one-second), and the filter is gone.

**Test.** `TestAPeakCountsMovingWattsOnceThroughAnElection` and `TestOneSecondAboveTheSettingsIsOverAndAPeak`; on real processes `moving-watts-read-twice`, `site-past-loses-a-second`, `restore-invents-peak` and `old-manager-misreported`.

**The script itself was wrong,** and failed once with a peak of 325 kW. It wanted over 350 after an overdraw of 3 s. But that has only two whole seconds, and each can hold half a dip, which gives 324.
It now bounds that peak on both sides, and wants the 350 after a longer overdraw.
