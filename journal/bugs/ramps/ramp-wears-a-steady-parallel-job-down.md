# A ramp wore a steady parallel job down (open in part)

**Found by** an independent test of the sharing, by a model.

**How it showed.** With no fault and far under the cap, a parallel job on `bmc` devices sank from 2.6 to 2.3 kW a node under a ramp, and lost 19% of its work. 0.6.0 lost under 2%.

**Cause.** The fix for [ceaseless moves](ceaseless-moves-hide-a-fall.md) held the ramp to what had lately been drawn. Nodes that wait for each other draw less than they need, so each cut lowered the draw again.

**Fix.** That bound applies only while watts are in transit, which is when the wants can mislead. The job then lost 3.5% in one run, and the 800 ramp seeds from 2200000000000 still pass.

**A second cause.** On `inband` such a job sank to 1.45 kW within 10 s, under 0.6.0 too (`ramp-wears-a-job-on-quick-devices-down`). In the simulator it did so on every device.
A node's wait at a barrier passed for a dip, and the node was held there. That made all the others wait, and so they were held too.

**A fix that was undone** (commits f91ca345, 230df543 and 6c7930e9). A node's fall counted only once the mean of its job's nodes in the enclave has fallen, by as much as a sensor with a window of a second would show. For five minutes after such a dip, and under a band, each fall counts as before.
These are simulated draws of the script's machine after 40 s, in kW. It wants 160, and draws 122 with the job held where it waits.

| | `inband`, barriers every 0.2 s | `bmc`, every 2 s | `gpu`, every 2 s | Steepest rise of a job with brief dips on `bmc`, of 30 allowed |
|---|---|---|---|---|
| Before | 123 | 126 | 121 | 27.6 |
| Only the job's mean counts | 123 | 160 | 160 | not run |
| And only if it lasts | 160 | 160 | 160 | **32.2** |
| The same with two thirds of the threshold | 160 | 160 | 160 | **31.4** |
| **After a dip, each fall counts** | 160 | 160 | 160 | 26.9 |

While a fall waited to be judged, the ramp followed the node's want down, and then lost those watts again. `TestTimeUnderARampOrAtTheFloorCountsAsThrottled` caught that, and the want now stays up until then.

**Why it was undone.** An independent test, by a model, found three bugs in it. Falls that had waited came off the ramp a second time, and a steady job paid (`old-falls-leave-the-ramp-twice`). Noting them from no higher than the setting mended that.
Another let a pause of long ago set the trough of a node that had since risen (`an-old-trough-holds-a-risen-node`). The worst broke the ramp (`nodes-that-dip-in-turn-jump-a-ramp`). If a job's nodes dip in turn, nobody is held, so the settings stay above its draw, and the next job rises to them at once.

| kW ahead of a ramp of 60 kW a minute, 256 nodes, real processes | `inband`, swings out of step | `bmc`, 20% of noise |
|---|---|---|
| 0.6.0 | 6.1 | 17 |
| Each fall counts | 6.6 | 17 |
| Only a job's dip counts | **21, 22** | **60, 61** |
| And any fall that outlasts the window by 0.5 s | not run | **32** |

A job whose nodes wait in turn is just such a job. Whatever lies between its settings and its mean draw can be drawn at once, so a ramp with no band cannot both hold and leave that job its peaks. A broken ramp is worse than lost work, and a band gives the room.

**Still open:** `ramp-wears-a-steady-parallel-job-down`, whose job on `bmc` lost 16% of its work after the undoing, and `ramp-wears-a-job-on-quick-devices-down`.

**Tests.** `TestARampHoldsNodesThatDipInTurn` fails with the fix that was undone. The first cause has only `ramp-wears-a-steady-parallel-job-down`, since the bound made no difference in 24 simulated runs.
