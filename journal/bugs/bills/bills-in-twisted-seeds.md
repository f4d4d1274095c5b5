# Wrong bills after a restore or a step of the clocks

**Found by** the billing seeds, once they drew restores and steps. None was repeated on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a step of an hour forwards, a job of 38 s was billed an hour more of node time | A root that lost its file forgot the step. It had heard 2% more tallies than the others, so its record won | A record wins if its root saw a step that the tallies bear out | `TestARootThatSawAStepWinsOverOneThatHeardMore`, `TestARootThatTookItsOwnPauseForAStepLoses` |
| So was one that started just before the step, on every root | Its entry was dated before the step, and applied after it | Such an entry is read by the clock that dated it | `TestAStartThatWasDatedJustBeforeAStepKeepsItsTime` |
| A job that had ended before a restore got a run of a few seconds after it | The kept book reopened the run, and could not date its end before that | That end is a guess, so the kept record stands | `TestARunThatHadEndedInAKeptBookGetsNoRunAfterARestore` |
| `job show` lacked a run that `usage` counted | After a step back, a run that spanned a restore seemed to have ended before it | Its length is compared too | `TestARunThatSpansARestoreAndAStepBackDoesNotOutliveItself` |
| After all roots restarted, a bill was 1.8% too high | A clock's late pace was carried back past the job's start | No tally opens earlier than the start for that reason | `TestAPaceThatBeganLateIsNotCarriedBackPastTheStart` |
| A host's bill was 4% too low, which its gap did not explain | A root with an old file had missed a step back. It moved each tally to the run's start, also those after a guest, and so cut none at the end | All of a run's tallies move by as much as the earliest | `TestARootThatMissedAStepBackMovesAllOfARunsTalliesAlike` |

**Fixes that failed.** Believing a step only with half of the job measured, or with a last tally heard, left out true witnesses, and made bills worse after they were read.

**A wrong guess.** A review suspected that a guess at the draw after an end is taken off twice by mistake. The second time is the gap that shows the guess. Taking off the node's highest setting instead gave a short job a mean of 7 kW.

**Left.** A step that no root has on its disk counts as time, as after a restore with new files. Of the first 600 seeds one fails, as [a host's](host-pays-for-guest.md). Of the next 600, seven do, with and without the last fix: 615, 714, 745, 774, 783, 976 and 1089.
