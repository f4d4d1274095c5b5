# The draw was summed in three ways, and was up to 40% off

**Found by** independent tests of the operator's tools, by models.

The record of the past already had one sum for each second, cut by the agents at the leader's dates. `status` and the counters of energy went by the newest readings instead.

| script | how it showed | cause | fix |
|---|---|---|---|
| `energy-counters-miss-swings` | 198 or 83 kW for a true 140.8 | A reading each 500 ms was multiplied by the time | The counters take the recorded seconds, each for one second of the time that the root leads. Managers also sum each second by priority |
| `status-draw-passes-enforced-cap` | 1 look in 100 had up to 378 kW under 270 | One node's reading from before its cut met another's from after its raise | Readings that pass the leases give way to the last recorded second, if that is lower. Circuits do the same |
| `split-puts-mean-over-the-cap` | A mean of 450 kW under 420 | Movers were measured in one enclave and unmeasured in the other. A past second was added up with the present enclaves and floors | Every sum that was heard counts, and their floors show any overlap or gap. The leader notes each second's floors and circuits. A manager still sums the last seconds of nodes that have left |
| `job-ends-zero-priority-draw` | A priority drew 0 W in most scrapes | A manager's whole word was dropped if it had one node more than the jobs now had | The bound is the most nodes that jobs had while the words were said, and a word that passes it counts in proportion |
| `power-total-starts-too-early` | A peak from before `--since` | The first step reached back to a round time | It begins at `--since` |

**Not chosen.** `status` could always show the last second, but would then lag every change by up to 4 s. Cutting readings down to the settings would hide a real excess.
Counting each second when it is recorded would count up to 5 s twice at an election, since the next leader records the unsaved ones again.

**Cost.** The counters are 1 to 4 s behind the draw. They count agents of 0.3.0 as unmeasured, as `power` does, unless no agent is newer. The priorities' counters go by readings while a manager of 0.4.0 serves.

**Tests.** `TestTheCountersTakeEachSecondsMeanOnce`, `TestReadingsThatPassTheLeasesGiveWayToTheLastSecond`, `TestANodeThatMovesCountsOnceInASecond`, `TestLaterFloorsLeaveNothingUnmeasured`,
`TestASecondCountsForItsOwnEnclaveAndJob`, `TestTheEndOfOneJobLeavesTheDrawOfTheOthers` and `TestTheFirstStepBeginsWhenItWasAskedTo`.

**What the fix broke.** Just after a merge, an enclave's last second lacked its new nodes, so `status` gave half the draw. The older script `move-drops-totals` showed it. The total now falls no lower than the machine's own second (`TestAMergeSinceTheLastSecondHalvesNoDraw`).
