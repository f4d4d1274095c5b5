# The ramp took guesses for facts

**Found by** an independent test of the sharing and the limits, by a model.

**How it showed.** Under `ramp set`, with no fault but one dead agent, and with these scripts in `faults/`:

| Script | What happened | Cause |
|---|---|---|
| `few-dips-drain-ramp` | Eight of a job's 64 nodes dipped, and the other 56 lost half their power for 90 s | They were guessed to follow. A want under the draw counted as a fall |
| `late-start-drains-ramp` | A late start notice did the same to a steady job | It was guessed to be as light as the last job |
| `idle-restart-swings-ramp` | A restart of idle nodes' agent cut others by 75 kW, which jumped back | A new gauge wants the highest setting, and only a new job's guess was held to a trial |
| `light-rise-swings-ramp` | A rise of 150 W a node did the same | A rise is guessed to go all the way |
| `ended-floor-jumps-ramp` | Lowering an ended job's floors gave others 115 kW at once | The floors uncovered a reading from before the end |
| `silent-floor-jumps-ramp` | So did lowering the floors of silent nodes | They uncovered an old reading, though the nodes kept their floors |
| `slower-ramp-starves-high` | A gentler rate cut a job back to a dip that it had long left | What it had regained was counted at the new rate from the dip on |

**Fix.** A ramp goes by readings (`manager/trough.go`).
- A want that is well under the node's last reading cuts nothing, and only a fall that the sensor shows comes off the ramp. An agent gives nothing back by itself.
- A want that is a guess takes from others a twentieth of the range above the draw, or as much again as the node has risen.
- A lower floor uncovers no more than the node wants, and nothing until the node is in reach.
- A change of the rate starts each trough anew from what has been regained.

Leaving a guessed fall off the ramp, and cutting the node all the same, would not do: the allowance follows the wants down too. Steps of a twentieth alone
would bound a wrong guess better, but a high job on `bmc` would need a minute to get its share.

An independent test of this fix, by a model, found two more:

| Script | Cause | Fix |
|---|---|---|
| `low-sensor-never-climbs` | The fix built each step on the raw reading, so a node whose sensor read low by a step never rose | A setting under which the want has stayed a guess for a whole measurement counts as drawn |
| `lost-report-jumps-ramp` | Only one report told of a fall, and a restarted agent told of none | Reports repeat it until a grant shows that one has arrived. A manager compares a new run's first reading with the last run's |

**Tests.** `guesses_test.go`, in the simulator, and `TestUnderARampANodeWhoseSensorReadsLowStillClimbs`.

**Cost.** Under a ramp, a heavy job gets its share from others in up to five readings, where it took two. An ended job's watts are freed one reading later.

**What is left.** A wrong last step can be as large as the rise before it. A floor that is lowered within a sensor's delay of a fall that no notice tells of still uncovers the old reading.
