# Small wrong answers of previews, proofs and plans

**Suspected** in a review of 0.4.0, by a model. Each was then shown by the test in its row.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A daily limit's preview said that nobody loses | A lower limit hid its next period | It also tries a week of starts, from now and from each lower limit's end | `TestADailyLimitIsPreviewedWhenItFirstBinds` |
| A preview promised a job 19 kW where its circuit leaves 17 | A stray's overdraw counted only under the cap | It counts in its circuits too, though not in one that the request adds | `TestAPreviewLeavesRoomForAStraysOverdrawInItsCircuit` |
| `why` put a node at 2 kW at its job's maximum of 1.5 | It ignored a floor above that | It names the floor | `TestWhyNamesAFloorAboveAJobsMaximum` |
| `draw before` was `?` after `limit set` | Only the first period had it | A period takes it from those that it follows without a break | `TestAChangedLimitKeepsItsDrawBefore` |
| A limit that was never passed was "met after 35s" | Its start was unmeasured | It says "at most" | `TestALimitThatWasNotMeasuredAtFirstIsNotCalledLate` |
| `job check` said that nodes fit which `node on` would refuse | It saw no limit beyond `--for` | It tests their floors against all coming limits | `TestAJobDoesNotFitNodesThatCouldNotBeSwitchedOn` |
| A limit with `--days mon-sun` listed an end in 15 days | Periods are worked out for two weeks | It is described as one period, by `limit show` too (`every-day-limit-shows-an-early-end`). Saving it with no days was tried first, and an independent test, by a model, found that it then stopped repeating when it was given hours (`every-day-limit-stops-repeating`) | `TestALimitForAllSevenDaysRepeatsAndHasNoEnd` |
| Two managers with one id halved the draw by priority | Their words were kept by id | They are kept by run | `TestTwoManagersWithOneIDBothCount` |
| `plan` gave 20% too many hours capped | A step went on after the last job had ended | It ends then | `TestAShortJobOnAnEmptyMachineIsCappedOnlyWhileItRuns` |
| `plan` took `all_nodes_energy_kWh` for one node's | Any name with `node` was | Not with `all`, `sum` or `total`, unless it has `per` | `TestAQueueHasItsJobsWaitsAndMeasuredPower` |

The preview of a list of jobs knew of no end after its `as_of`. The state now takes such lines out first. `TestAListsPreviewLeavesOutAJobThatHasEndedSince` covers that step.

**Cost.** A daily limit's preview looks at up to 800 more moments.
