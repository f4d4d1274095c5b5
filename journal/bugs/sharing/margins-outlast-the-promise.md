# Margins on poor sensors outlasted the promise

**Found by** the simulator's seeds, read by a model.

**How it showed.** 10 of the first 10,000 seeds broke `reuse`, and 26 of the first 2,000 that draw only unnamed devices.

| Cause | Seeds of the ten | Fix |
|---|---|---|
| With a 2% error a margin is 6% of the level, and it watched a dip for 10 s | 5 | It lasts 4 s, and none follows a rise that was found late |
| A plain fall began a search for hidden peaks | 3 | [See there](falls-taken-for-noise.md) |
| A margin that was met only in part never used up its time | 1 | It counts as soon as it is above the level |
| With a `settle` of 2 s, each probe began before the last had settled, so the gain was never learned | 1 | Such a node waits twice its `settle` until it knows its gain |
| On slow devices with a cycle, probes came 2 s apart and took 3 s | most of those that were then left | Their deadline takes up to 1.5 s of what the promise has to spare |

A steady job on a slow sensor with an error of 4 or 5% broke `reuse` too, since its nodes were held about 15 W too low. There were two causes.
Under part of a margin, high readings were dropped as pinned and low ones kept. And a held node was at once set under its level, to offset an error that takes 60 readings to build up.
At 2, 2.4 and 2.6 kW, 1 of 6 runs held before, and 27 of 27 do with several seeds. At 5% there is little to spare.
`TestACalmJobOnASlowNoisySensorStarvesNoOther` fails without either fix, and `faults/sharing/reuse-on-poorest-sensor.sh` is right.

**Tests.** `internal/policy/estimate/changes_test.go` fails without any one of these fixes. `TestSmallMachinesWithSlowDevicesFollowAChangeOfDemand` has three of the machines, which fail without them, and now applies both rules of `reuse`.
Its three older cases pass on 541ef50 too. So did 4,000 variations of their demands and timing there, so they do not show what mended those three seeds.

**Cost.** With a poor sensor, the end of a dip that lasts over 4 s waits for a probe. On the slowest of those devices a rise can be found 1.5 s later.

**What is left.** None of those 2,000 seeds, and 2 of the first 10,000, which are in `faults/sharing/reuse-in-seeds.sh`. Each has a 2% error, a window of 1 s and a `settle` just short enough for the bound of 0.5%.
A probe there is out for half of the time in which a rise must be found, and the nodes' probes do not all pause at once.
