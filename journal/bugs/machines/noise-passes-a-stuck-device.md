# A sensor's noise, or a load that swept twice, passed a stuck device

**Found by** seeds 130000101653 and 120000100872. Both nodes were moving, which had no part in it.

**How it showed.** In the first, a stuck node idled at its floor. Its test's step was 37 W and its sensor's error 24 W, and two readings at each setting seemed to follow. In the second, a load swept up twice, roughly in time with the steps, and a `bias` of 10% let draws count as at a limit that they missed by 80 W.

**Cause.** The margin for noise was capped at three quarters of the step, so that a sound part could pass a small one. Tries are unlimited, so noise was sure to pass in the end. And a draw had only to go half of a step's way.

**Fix.** A part stays at each setting until its mean is exact enough for the step to be five standard deviations, and the agent waits for that. The draw must also keep its proportion to the limit, which a bias does not change.

| Considered | Why not |
|---|---|
| Two rounds of steps | It doubles a BMC's 20 to 40 s, and noise would still pass in the end |
| Adding up the evidence of many short steps | Not built. Readings outside the limit's band are left out, which biases each step |

**Wrong guess.** At first a noisy part began to average only once a step must have shown. Its agent sometimes moved on just before, and `idle-part-passes-a-test` stayed undecided.

**Cost.** A test under a guard takes about 10 s where it took 5 s, since a package's sensor has an `error` of 5%. A step that would need over 400 readings decides nothing.

**What is left.** A load that moves between just the test's two settings, in time with them, [still passes](../../one-rule-for-a-test.md).

**Tests.** `TestNoiseCompletesNoProofAndPreventsNone`, `TestASensorsBiasExcusesNoDrawThatIsOutOfProportion`, `TestAStepLastsWhileAPartsNoiseIsAveraged`.
