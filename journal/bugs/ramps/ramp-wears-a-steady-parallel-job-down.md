# A ramp wore a steady parallel job down (open in part)

**Found by** an independent test of the sharing, by a model.

**How it showed.** With no fault and far under the cap, a parallel job on `bmc` devices sank from 2.6 to 2.3 kW a node under a ramp, and lost 19% of its work. 0.6.0 lost under 2%.

**Cause.** The fix for [ceaseless moves](ceaseless-moves-hide-a-fall.md) held the ramp to what had lately been drawn. Nodes that wait for each other draw less than they need, so each cut lowered the draw again.

**Fix.** That bound applies only while watts are in transit, which is when the wants can mislead. The job then lost 3.5% in one run, and the 800 ramp seeds from 2200000000000 still pass.

**A second cause.** On `inband` such a job sank to 1.45 kW within 10 s, under 0.6.0 too (`ramp-wears-a-job-on-quick-devices-down`). In the simulator it did so on every device.
A node's wait at a barrier passed for a dip, and the node was held there. That made all the others wait, and so they were held too.

**Fix.** A node's fall counts only once the mean of its job's nodes in the enclave has fallen, by as much as a sensor with a window of a second would show. For five minutes after such a dip, and under a band, each fall counts as before.
These are simulated draws of the script's machine after 40 s, in kW. It wants 160, and draws 122 with the job held where it waits.

| | `inband`, barriers every 0.2 s | `bmc`, every 2 s | `gpu`, every 2 s | Steepest rise of a job with brief dips on `bmc`, of 30 allowed |
|---|---|---|---|---|
| Before | 123 | 126 | 121 | 27.6 |
| Only the job's mean counts | 123 | 160 | 160 | not run |
| And only if it lasts | 160 | 160 | 160 | **32.2** |
| The same with two thirds of the threshold | 160 | 160 | 160 | **31.4** |
| **After a dip, each fall counts** | 160 | 160 | 160 | 26.9 |

While a fall waited to be judged, the ramp followed the node's want down, and then lost those watts again. `TestTimeUnderARampOrAtTheFloorCountsAsThrottled` caught that, and the want now stays up until then.

**Cost.** A quick sensor's fall is no longer held if it would lower a second's mean by under 1/32 of the range, such as one of 1.2 kW for 50 ms. No reading tells that from a wait. Slow sensors never saw it.

**Still open.** A reading of an instant may be of a fall of any length, so it counts in full (`ramp-holds-a-job-where-it-waits`). Waiting for a second reading kept the job's watts there, but real dips then came off the ramp twice, and a steady job paid.
A parallel job that really dips can still be held where its nodes wait, which is lower. With 4% of noise on `bmc`, the job stalled for some seconds in one simulated run, which was not traced.

**Test.** `TestARampTakesNoWaitsAtBarriersForDips`. The first cause has only `ramp-wears-a-steady-parallel-job-down`, since the bound made no difference in 24 simulated runs.
