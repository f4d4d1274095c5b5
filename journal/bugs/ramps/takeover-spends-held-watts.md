# A takeover spent watts that had left the ramp

**Found by** `takeover-at-a-return-passes-the-ramp`, once, on a crowded host. We first took it for a regression from new weights, which was wrong: it needs a stall, and no estimator plays a part.

**How it showed.** Half of the nodes, which have a hold, hang for 7 s and wake just as their manager is replaced. For a moment the settings rose by up to all that those nodes had had.

**Finding it.** 408 simulated takeovers with no stall showed nothing, and neither did 24 on real processes. With stalls of 50 to 400 ms drawn around the return, 43 of 800 simulated ones passed the ramp.

**Causes.** Watts that have left the ramp stay in an enclave's offer for as long as they are stuck. That was safe only while the manager that had given them up still ran.

| Cause | Fix | Left, of 800 |
|---|---|---|
| The leader knew of such watts only from the manager's summary. A new leader took the whole offer for the allowance | The log has them, in format 6, and a new tenure takes them over as lapsed | 29 |
| Stuck watts came loose, and the manager raised nodes into them before the root had cut the offer | If the offer has nothing but stuck watts, raises wait for the root when some come loose | 9 |
| The same at the end of a takeover, when the returned nodes claimed late and had leases at their floors | Raises wait for the root after any takeover that leaves a reserve | 0, and 0 of 1,600 |

Waiting whenever any stuck watts come loose was not built. On a lossy link that could stop an enclave's raises for good.

**Cost.** Under a ramp, raises resume about 0.2 s later after a takeover. Until the switch to format 6 the first cause remains.

**Test.** `TestUnderARampATakeoverAsHeldNodesReturnMakesNoJump`.
