# A long dip hid stuck devices from a lowering

**Found by** an independent test of the core, by a model.

**How it showed.** The cap was lowered to 190 kW while the job on 64 stuck devices dipped for 5 s. It was called enforced, and 198.4 kW was then drawn.

**Cause.** Every new setting was above the dip, so no cut tested a device. We had [concluded](slight-overdraw.md) that no fix was possible, but that holds only for waiting.

**Still open.** This fix, a *spot check*, passed the script and was undone. The leader tells managers of a lowering. A manager sets a node a little under its present draw if it has drawn more than its setting since it was last seen held back. A sound device shows that cut in one reading. A stuck one is overdrawn, and the lowering waits as for any other.

| Attempt | Result |
|---|---|
| Choose the nodes only when the offer comes | On `bmc` the newest reading was still from before the dip, and stuck devices passed. Each report now counts until the cuts can have shown |
| Take any node under its share for dipped | After a takeover, busy nodes that were about to be raised were cut by 290 W. The reading must now be under the setting that it was taken at |
| Go by the peaks that this manager has seen, and only for caps and limits | An independent test, by a model, passed the cap after a takeover, and passed lowered maximums (`takeover-skips-spot-check`). A new member now counts as having drawn its highest setting, and maximums bring checks too |

**Why it was undone.** With no fault at all, [it stalled parallel jobs](../sharing/spot-check-stalls-parallel-job.md). This bug needs broken devices.

**Why the lowering does not just wait.** In a dip, sound devices give the very readings of stuck ones. So every lowering over an idle node would wait until its job resumed, which breaks the promise of 5 s with no fault at all. The CLI says for how many nodes no sensor vouches, which is no fix.

**Later.** This became a stated assumption, with [the two histories](../../quarantine.md#a-lowering-in-a-dip) and `node test`.

**Tried again,** in the commit "Try the spot check again, on quick devices only". It checks only devices that settle within 500 ms, and never deepens a check. Both scripts then passed, in one run each. It was taken out again:

- It leaves out `gpu`, `bmc` and `redfish`, and so every real node with GPUs.
- A stuck device still passed a lower `--max` in three of that case's four tests.
- A lowering with room for a sound job cut its draw by 4 to 8%, which `TestALoweringWithRoomForAJobCutsNoneOfItsDraw` forbids. The work that this costs a parallel job was not measured.

**Tests.** Scripts `overdraw-in-a-long-dip` and `takeover-skips-spot-check`, which are expected to fail.
