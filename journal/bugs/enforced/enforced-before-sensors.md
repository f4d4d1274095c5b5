# A lowering was "enforced" before any sensor could object

**Found by** an earlier check, by a model.

**How it showed.** 48 devices ignored their grants, but drew no more than those. `cap set` lowered the cap, and said "enforced" after 15 ms. The draw never fell, and the history kept the word (`faults/enforced/false-enforced.sh`).

**Cause.** Such a device reads its writes back like a sound one, so its cuts are acknowledged. Only a later reading shows it, and the ledger alone decided.

**Fix.** A report carries the last reading whenever that is above what the node may now draw. A summary says since when some node has had such a reading, and each of the
leader's entries says up to which revision all cuts are confirmed. A cap or a limit that fits waits for that. A node that goes on drawing too much is recorded first, and then
keeps the change waiting. A lower maximum is reported to the root only once the node has read under it. Nodes that drew less than their new settings anyway delay nothing.

| Weighed, and not built | Why |
|---|---|
| Take "enforced" back afterwards | A script has seen exit 0 by then |
| Acknowledge a cut only after a reading | Every handover of watts would take the sensor's time too |
| A timer of one `window` and one `sample` | A lost report would pass for agreement |
| Wait until no node at all has such a reading | In a busy machine one always has |

**Tests.** `TestTheLoweringThatFindsOutADeviceIsNotCalledEnforced`, `TestALoweringThatIsUndoneBeforeTheSensorsAgreeIsReplaced` and `TestSensorsThatAgreeDelayALoweringOnlyByTheirOwnTime`, in the simulator.

**Cost.** The word comes later. In the simulator a lowering that cuts busy nodes is enforced after 0.11 to 0.2 s on `ideal`, 0.52 s on `inband` and 3.4 to 3.7 s on `bmc`. The cuts
themselves are as quick as before. Nothing waits for a node that is silent, or for an agent of the last release.
