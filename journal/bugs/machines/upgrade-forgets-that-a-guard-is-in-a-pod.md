# An upgrade forgot that a guard is in a pod

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The guards' pods were upgraded before the roots. A node then rebooted, and 7.2 kW was drawn under an enforced 5.4 kW.

**Cause.** Before format 7 the roots drop that word, and a served agent announces itself only every 5 to 10 minutes.

**Fix.** After the switch, the leader asks the real nodes to announce themselves.

**Cost.** One announcement for each. If it is lost, or the leader changes just then, the next regular one stands in.

**Tests.** `TestAnUngatedGuardIsKnownSoonAfterTheSwitchOfFormats`; script `upgrade-forgets-that-a-guard-is-in-a-pod`.
