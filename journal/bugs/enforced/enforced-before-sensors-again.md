# Four more ways past a device that ignores its grants

**Found by** an independent test of the fixes for such devices, by a model. Each needs a device that has not been cut yet, so that nothing has shown its fault.

| How it showed | Cause | Fix |
|---|---|---|
| `node on` was enforced in 150 ms, and the machine then drew 217.6 kW under 200 for good (`faults/machines/power-up-before-sensors.sh`) | Only caps and limits waited for the sensors | `node on` and `node add` wait for them too, and then for as long as overdrawn machines leave no room |
| After `node remove` the machine drew 243 kW under 220 for 6 s (`faults/enforced/removed-held-unnoticed.sh`) | The agent told only its manager, which had dropped it | An overdrawn node with no grants tells the roots after 1 s, as a witness does |
| A maximum equal to the floor was enforced at once (`faults/enforced/max-at-floor-enforced.sh`) | The manager took any node with no range to be on record already | A maximum always waits for the sensor |
| With their grants cut off one way, 16 devices were never named (`faults/enforced/one-way-hides-held.sh`) | Since such nodes count as silent, the manager left out what their reports said | It passes that on whenever it hears the node |

**A fix that failed.** Waiting for the sensors was not enough for `node on`. Once they had objected nothing was unconfirmed, and the floor was still reserved, so it was enforced 0.3 s later.

**Tests.** `TestADeviceThatGetsNoGrantsIsFoundOutByItsReports`, `TestANodeIsNotCalledOnUntilTheSensorsConfirmItsRoom` and `TestAMaximumThatEqualsTheFloorWaitsForTheSensor` in the simulator, and the agent's `TestAnOverdrawnNodeWithNoGrantsSoonTellsTheRoots`.

**Cost.** Where its room takes cuts, a node is called on later by the sensors' time, as a lowering is.
