# `node on` of a BMC node never ended in a hall with a low base

**Found by** an independent test of Redfish, by a model.

**Seen.** The change waited for good, and nothing named the base.

**Cause.** The request was checked against floors, and then waited for room for the highest settings.

**Fix.** It is checked against those too, under each limit and the base, and the refusal says why.

**Tests.** `TestNodesAreNotSwitchedOnIfTheirRangesWouldNeverFit`, and the script `node-on-never-ends-in-a-hall`.
