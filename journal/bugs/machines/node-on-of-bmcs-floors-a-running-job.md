# `node on` of many BMC nodes floored a running job for good

**Found by** an independent test of Redfish, by a model.

**Seen.** Six nodes counted at 18.6 kW under 14 kW. The change could never be enforced, and its preview named no loser.

**Cause.** The request was checked against floors, and then waited for room for the highest settings.

**Fix.** It is checked against those too, under each present limit and the base, and the refusal says why. A first version counted later limits too, so one that was a week away refused a single node; an independent test by a model found that, and `next-weeks-limit-refuses-node-on` shows it.

**Tests.** `TestNodesAreNotSwitchedOnIfTheirRangesWouldNeverFit`, and the script `node-on-of-bmcs-floors-a-running-job`.
