# `node on` of many BMC nodes floored a running job for good

**Found by** an independent test of Redfish, by a model.

**Seen.** Six nodes counted at 18.6 kW under 14 kW. The change could never be enforced, and its preview named no loser.

**Cause.** The request was checked against floors, and then waited for room for the highest settings.

**Fix.** It is checked against those too, under each limit and the base, and the refusal says why.

**Tests.** `TestNodesAreNotSwitchedOnIfTheirRangesWouldNeverFit`, and the script `node-on-of-bmcs-floors-a-running-job`.
