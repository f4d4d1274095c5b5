# On a poor sensor, a large rise was climbed margin by margin

**Found by** the simulator's seeds 11309, 65497 and 78480, read by a model.

**How it showed.** A node with a range of 1.5 to 6 kW and an `error` of 2% went from idle to its highest demand. Its setting rose by 15 to 60 W a second, for over 10 s, while others had its share.

**Cause.** [An earlier fix](margins-outlast-the-promise.md) lets a poor sensor's pinned readings count towards the level, since its error alone pins the high ones. It counted those of a node that drew its whole margin too.
The level then rose before a whole window had passed under the margin, so the margin was never outgrown. On a narrower range one such reading is far enough above the level to start a new one.

**Fix.** A pinned reading counts only if it is within two amplitudes of the level, as on a narrower range. Sensors with an `error` of 1% or less, which the named devices have, are not affected.

**A fix that failed.** A bound of one amplitude left a calm job on a sensor with a 5% error too low for too long, and `TestACalmJobOnASlowNoisySensorStarvesNoOther` failed.

**Test.** `TestALargeRiseOnAPoorSensorIsNotClimbedMarginByMargin`. With a `settle` of 2 s, the slowest of 100 such rises took 18.9 s, and now takes 6.7 s.

**Cost.** None was found. Of the first 5,500 seeds that draw only unnamed devices, 9 missed `reuse` before and 5 do now, two of which held before.

## Other seeds

These 18 of the first 85,000 seeds also missed `reuse`. Their traces showed no plain mistake, and `faults/sharing/reuse-in-seeds.sh` stays open.

| Cause | Seeds |
|---|---|
| Slow writes or a poor sensor, with a `settle` under 500 ms, so that only 0.5% of the cap may be owed. Probes last for seconds, and do not all pause at once | 6429, 9248, 12715, 38878, 42535, 62380, 73685, 76072, 84902 |
| On a machine of 4 to 10 nodes, the margins of a few idle ones, 30 W each, are more than is allowed. In 14170 and 48700, the last watts were freed only 5 s before the check ended | 14170, 39872, 48700, 58352, 66023 |
| A `bmc` node's demand rose while a recovery held it at its floor. The check ended 7 s after that, just as its first probe had found the rise | 11867 |
| A fault lasts: roots are 200 ms away and a circuit spans enclaves, or a node that is heard but can hardly be served keeps a share | 36035, 43914, 50262 |
