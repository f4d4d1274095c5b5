# Three bills were wrong at their edges, with no gap

**Found by** the simulator's billing seeds, which lose notices, damage records and cut all roots' power: 4 of the first 400. An independent test, by a model, found the third.

| how it showed | cause | fix | test |
|---|---|---|---|
| A job whose end a list dated was up to 3% too low | Its agents had been killed or paused since, so up to 2 s after the end were taken off at the tally's mean draw | A guess of over 0.5% of the job is taken off twice, and the second time is a gap | `TestAGuessAtTheDrawAfterAnEndLeavesAGap` |
| A job was 1.4% too low after all roots had restarted | A root that has seen a node's clock only once took a slow one for a late start, and filled in the draw of the time before | Lateness that a slow clock would explain is left as a gap | `TestASlowClockWhosePaceIsUnknownAddsNoEnergyOfTheTimeBefore` |
| A job paid up to 14% too much for a shared node that was cut off as a guest took it | Only a job's end or shrinking trimmed a tally | The guest's tally names the one before it, which is trimmed to the last change of either job | `TestANodeThatHearsLateOfAGuestCountsForItsHostOnlyUntilTheGuestsStart` |

**A wrong guess.** Three seeds seemed to make a bill worse after it had been read. They had read it in the second for which `job show` waits, before it was written.

**Left.** If the host also ends before the node hears of the guest, it pays until its own end. **Cost.** Those bills show a gap.
