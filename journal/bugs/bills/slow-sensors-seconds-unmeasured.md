# Every other second left out a part of the slow sensors

Found while lining a meter's readings up with the draw.

**How it showed.** On a site with half its nodes on `redfish`, the sum of every other second lacked up to 12% of the cap. `power` called that unmeasured, and a meter's reader took it for other loads.

**Cause.** A manager sent each second 3 s after it began, since a node's report repeats only three. A sensor that reads every 2 s tells of every other second up to 3.4 s after it began.

**Fix.** An enclave that has such a sensor waits 0.8 s longer, which is still before a quick node forgets the second. The roots wait 0.8 s longer for an enclave that has told nothing.

**Test.** `TestASecondWaitsForASensorThatReadsEveryOtherOne`.

**Cost.** While a whole enclave is silent, `power` is 0.8 s further behind. Sensors that read less often than every 2 s still leave seconds unmeasured.
