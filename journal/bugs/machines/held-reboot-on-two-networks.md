# A reboot on two networks never ended a hold

**Found by** an independent test of the real programs, by a model.

**How it showed.** Eight nodes with holds reached their manager from another address than the roots knew. After a reboot they stayed at their floors, with 15 kW held.

**Cause.** Only a report from the listed address showed that the old machine had gone.

**Fix.** The manager probes the listed address, and believes the run that answers there, as it does for a node that it serves.

**Tests.** `TestARebootEndsAHoldOnASecondNetworkToo`; script `held-reboot-on-two-networks`.
