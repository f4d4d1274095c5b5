# The preview of `node add` hid that BMC nodes would floor a running job

**Found by** an independent test of the fix for `node on`, by a model.

**Seen.** The preview said that no job would lose. Six unpowered nodes then counted at 18.6 kW under 14 kW, and a job stayed at its floors.

**Cause.** The preview counted only their floors.

**Fix.** It counts their whole ranges. The request is not refused, as `node on` is: such nodes often run already, and one that is not registered is not counted at all.

**Tests.** `TestAPreviewSetsAsideTheRangeOfANodeThatIsAddedBehindABMC`, and the script `node-add-of-bmcs-floors-a-running-job`.
