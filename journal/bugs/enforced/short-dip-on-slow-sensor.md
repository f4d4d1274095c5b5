# A short dip confirmed a cut on a sensor that averages

**Found by** an independent test, by a model (`short-dip-on-slow-sensor`).

**How it showed.** A job dipped for 0.2 s, which lowered a mean of 1 s under the new grant, and a cut that the devices ignored was called enforced. A sweep of the dip's time failed
in 11 of 26 cases on `bmc`, and also in 17 of 26 on `inband`.

**Cause.** The agent remembered 250 ms, whatever the sensor's window, and took any reading at the setting as proof. A mean can land there by chance.

**Fix.** It remembers a level until no dip of 250 ms could explain the readings since: they are too far apart, or lack too much energy. On `bmc` that takes three low readings, or one that is a quarter lower.

The wait grew, so the way from the sensor to the log was shortened. These are the mean and worst times to "enforced", in seconds, for nine lowerings on 960 busy nodes in simulated time. Each row adds to the one above.

| | `ideal` | `inband` | `bmc` |
|---|---|---|---|
| Before | 0.51, 0.64 | 0.62, 0.67 | 4.1, 4.9 |
| The new memory | 0.57, 0.63 | 1.09, 1.37 | 6.4, 7.8 |
| A manager lists each cut, where it kept two. It calls a doubted node once, and the agent reports as soon as its sensor agrees | 0.32, 0.37 | 0.93, 1.10 | 5.8, 7.1 |
| A mean that is clearly under the one before is no level | 0.32, 0.37 | 0.91, 1.07 | 5.5, 6.9 |
| The estimator's peak no longer shortens the memory, and the rule below. Kept | 0.32, 0.36 | 0.91, 1.10 | 5.7, 6.9 |

**Cost.** On `bmc` the word comes 1.6 s later. The watts fall as soon as before. For a cut of a few percent, two low readings are just what one dip across their boundary gives,
so no rule can answer sooner and be right. The warning of an overdue change allows for that.

**What quicker reports uncovered.** A node whose cut was undone by a raise counted as confirmed, even though its last reading had been above its grant. Slow summaries had hidden that.
The first suspect was the estimator's peak, and removing it mended nothing. Such a node now stays in doubt.

**What is left.** A cut that is undone before any reading could contradict it proves nothing about its device, and is not waited for.

**Test.** `TestAShortDipConfirmsNoCutOnASensorThatAverages`.
