# Going back to 0.1.0 by the manual undid a lowering

**Found by** an independent test, by a model.

**How it showed.** After the backup from before an upgrade was restored with 0.1.0, nodes had 190 kW where 120 kW had been saved.

**Cause.** 0.1.0 leases a backup's cap at once, and the manual did not allow for that.

**Fix.** The released version cannot be changed. Where the backup's cap is too high, the manual now has 0.1.0 create the cluster again under today's.

**A fix that failed.** Setting the cap before any manager starts is refused, since 0.1.0 counts each unheard node at its highest setting.

**Test.** `faults/recovery/going-back-raises-cap.sh` runs those steps.
