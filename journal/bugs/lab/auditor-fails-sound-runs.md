# The auditor failed runs that broke no promise

Independent tests of the tools, by models, found these.

| How it showed | Cause | Fix |
|---|---|---|
| A watch said BROKEN after a restore | It took "no cap" for 0 W | Such a look is not judged |
| A watch said BROKEN after `node off` | It counted the devices that those nodes left behind | It asks the roots which nodes are off |
| A limit, load or ramp set by hand failed a lab | The lab neither recorded nor marked it | The roots mark it as they apply it |
| `report.html` and a later audit called such a run broken | Only the lab's process knew of the mark | It is in `run.json`, and the promise is "not judged" |
| The report called a replaced lowering "done", and a cap set by hand "not done" | It read each request alone | It names both cases |
| A watch ended at a device that was being made | An unfilled file read as a foreign one | A listing leaves it out |
| Emptying two disks of three broke `reuse` | Roots counted as working once all were up | They do not while most disks are empty |

The tests are `TestWatch`, `TestWatchOverTime`, `TestLimitsLoadsAndRampsAreChangesByHand`, `TestOutcomesOfCaps`, `TestADeviceThatIsBeingMadeIsPassedOver`, `TestDoctoredRecords`, and the case "most disks lost" in `reuse_test.go`.
The cost is that a real violation in a run with such a change gives exit 2, not 1.
