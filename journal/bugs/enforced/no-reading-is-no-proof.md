# The lack of a reading passed for a good one

**Found by** an independent test of the core, by a model.

**How it showed.** Devices ignored their grants, and a lowering was called enforced at 198 kW under a cap of 150.

| Script in `faults/` | Cause | Fix | Test |
|---|---|---|---|
| `pause-skips-sensors` | An agent gave up on a sensor that had been silent for a second, though it had been paused itself | The wait for a reading leaves out the agent's pauses | `TestAPauseIsNoWordFromASensor` |
| `restart-skips-sensors` | An agent with no reading yet reported no doubt | The highest setting stands in for the first reading | `TestAnAgentThatHasNoReadingYetConfirmsNoCut` |
| `takeover-skips-sensors` | A successor waited 750 ms for a node's sensor, and dropped the reports of an agent that could not claim yet | It waits as long as a lease lasts, and takes those reports' readings | `TestASuccessorWaitsForTheSensorOfANodeThatIsLate` |
| `pause-serves-probation` | Time with no readings counted as obedience | A gap of over a second begins the probation anew | `TestAPauseIsNoPartOfAProbation` |

The reverse happened too (`paused-agent-named`): a write that an agent's pause had held up was blamed on its device. That wait now leaves out pauses as well
(`TestADeviceIsNotBlamedForAWriteThatItsAgentsPauseHeldUp`).
At first only the oldest owed write was excused, so under a stream of grants those queued behind it were still late (`paused-under-ramp-named`). Each write now leaves
the pause out (`TestWritesThatWereQueuedBeforeAPauseEachHaveTheirTime`). A first test, with one write under way, passed without the fix.

**Cost.** After a takeover of an enclave with a dead node, a lowering is called enforced up to 2 s later than before. A change waits for the first reading of an agent that has just started.
