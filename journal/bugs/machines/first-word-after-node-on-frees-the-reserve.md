# A BMC node's first announcement freed its reserve

**Found by** an independent test of Redfish, by a model.

**Seen.** Up to 29.6 kW was drawn under an "enforced" 27 kW, just after `node on`.

**Cause.** The announcement had the setting from the agent's record, and the roots heard of the lost limit only later.

**Fix.** The reserve is [one stored fact](../../unlimited-machines.md), which only an acknowledged grant ends. The agent acknowledges that once the limit reads back and the sensor agrees.

**Cost.** The range stays reserved for about 8 s longer.

**Tests.** `TestOnlyALaterAcknowledgementProvesALimit`, and the script `first-word-after-node-on-frees-the-reserve`.
