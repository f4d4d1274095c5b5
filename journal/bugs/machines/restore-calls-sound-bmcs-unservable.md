# After a restore, sound BMC nodes were called unservable

**Found by** an independent test of the operator's tools, by a model.

**Seen.** Nodes that were added after the backup got the advice to mend their hardware, and not `node add`.

**Cause.** A device with no timer is refused unless its node keeps its setting, and these had no node.

**Fix.** Such a machine is listed as not registered. That also holds for one that was removed.

**Tests.** `TestASoundBMCNodeThatIsNotRegisteredIsCalledUnknown`, and the script `restore-calls-sound-bmcs-unservable`.
