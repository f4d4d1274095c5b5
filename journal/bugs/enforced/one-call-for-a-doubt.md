# A change waited for a sensor that was asked only once

**Found by** seed 160900220049, in which `node on` took over 5 s to be called enforced. No limit was passed.

**Cause.** A node was cut by 3 W and raised again every 200 ms, and reported only just after each cut. So its manager never heard a reading within its setting.
The manager calls such a node, and the agent then reports as soon as its sensor is clear. But it called once for each doubt. That answer was probably overtaken by the next cut; this part was inferred, and not traced.

| Option | Result |
|---|---|
| Lift the waiting cuts whenever a higher grant is sent | Mends the seed, but says "enforced" falsely in `TestADipAsACutLandsDoesNotConfirmIt` |
| **Call again every 2 s while the doubt lasts** | Mends the seed. It also covers a call or an answer that is lost |

**Test.** `TestADoubtThatLastsIsAskedAboutAgain`.
