# Changes were enforced on cuts that no sensor had confirmed

**Found by** two independent tests of the core, by models. Each case needs devices that ignore their grants and have not been cut yet.

**How it showed.** A change was called enforced, and the machine stayed above its ceiling for good.

| Script in `faults/` | Cause | Fix |
|---|---|---|
| `load-before-sensors`, `floor-before-sensors` | Readings, higher floors and higher minimums did not wait for the sensors | They wait as a cap does. A floor then waits for as long as overdrawn machines leave it no room |
| `second-cap-skips-sensors` | A request that fitted at once was taken to need no cut, though it could rest on anybody's | The state keeps the leader's last word on which cuts are unconfirmed, and every such change is judged by that |
| `floored-enclave-skips-sensors` | An enclave at its floors counted as having no manager from the first moment of an election or a takeover | It does only after a whole lease's silence |
| `move-skips-sensors` | What a sensor had yet to show was forgotten when its node left the enclave | A manager releases a node only once its sensor has shown the floor, or it is on record, or silent |
| `unserved-held-unnoticed` | The leader believed an agent's own word of an overdraw only for a removed node | It believes it of any machine that it knows, a second one under a name included |
| `blip-skips-sensors` | A manager dropped a node's doubt after 750 ms of silence | The doubt stands for a whole lease |

Waiting for sensors also starved changes while every cut fell on the same nodes (`steady-cuts-starve-proof`), since a doubt was dated from its first cut. A manager now compares each reading with the bound that the older cuts left.

Reading the code showed one more: a new manager dated its predecessor's cuts from their first reports, so a proof that had been asked for could pass them by.

**Weighed, and not built.** Carrying a moved node's doubt to its next enclave would keep moves as quick as they were. But each move would then begin that enclave's proof anew, so a stream of
moves could hold a lowering up, and a removed node has no next enclave.

**Tests.** `evidence_test.go` and `TestTheLoweringThatFindsOutADeviceIsNotCalledEnforced` in the simulator, `TestAReadingWaitsForTheSensorsThroughASnapshot` and
`TestASecondMachineThatIgnoresItsFloorIsMadeRoomFor`.

**Cost.** While any node has just been cut, every cap, limit, reading, higher floor and `node on` is enforced later by the sensors' time, even if it needed no cut itself. A busy node that
moves is at its floor for that much longer.
