# A job's dips hid a device that ignored its grants

**Found by** an independent test of the leases, by a model.

**How it showed.** Half of 64 devices were held at 3.1 kW, under a job that dipped for a fifth of each second. The machine was 30 kW over its cap for most of the time,
no node was named, and the cap was called enforced (`faults/enforced/swinging-overdraw.sh`).

**Cause.** An agent wanted a whole second of high readings in a row, and one low reading cleared the node.

**Fix.** It adds up the time for which readings were high, and reports the node at once when that passes 250 ms. Only 5 s without a high reading clear it.

One high reading would be simpler. But real caps bound an average, and a jump of demand can pass one for 0.2 s. The price of the allowance is that a
device whose job peaks for under 250 ms, less often than every 5 s, is not named.

On a slow sensor one reading is now enough. So a reading is also compared with the writes that were under way: an agent that was paused as a raise landed would otherwise blame its device.

**Tests.** `TestAJobsDipsDoNotHideADeviceThatIgnoresItsGrants`, `TestARareAndBriefOvershootIsForgiven` and `TestARaiseThatLandedWhileTheAgentWasPausedIsNoOverdraw`.

**Cost.** A mended device stays named for 5 s.
