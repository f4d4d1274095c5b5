# A slight lowering stalled a parallel job

**Found by** two independent tests, by models, of [the spot check](../enforced/overdraw-in-a-long-dip.md). No release had it.

**How it showed.** On sound `bmc` devices, two lowerings of 0.7% took a high-priority parallel job from 2.4 kW a node to about 1.5 kW, for 24 to 30 s. One lowering of 100 W halved a job's speed for 10 to 18 s.

**Cause.** A check set a node 4% under its reading. For a node that waits for others, that is far under its need. The rest then waited and read lower, so the checks deepened, and the estimator took the low readings for demand.

**Fix.** The spot check is removed, with its flag in offers.

| Option | Result |
|---|---|
| Never deepen a check, and make one a minute | In the tester's simulation `inband` lost 2.4% of its work, but `bmc` still lost 13 to 20% |
| Keep a check's readings from the estimator | Not tried. The job's nodes under other managers wait too, and a cut under a waiting node's mean is not small |
| No checks | 2.5 to 2.7% lost in the same simulation |

**Cost.** `overdraw-in-a-long-dip` and `takeover-skips-spot-check` are open again.

**Tests.** `TestALoweringWithRoomForAJobCutsNoneOfItsDraw`; scripts `spot-check-stalls-parallel-job` and `spot-checks-floor-parallel-job`.
