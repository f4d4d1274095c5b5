# An upgrade forgot that a guard is in a pod

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The guards' pods were upgraded before the roots. A node then rebooted, and 7.2 kW was drawn under an enforced 5.4 kW.

**Cause.** Before format 7 the roots drop that word, and a served agent announces itself only every 5 to 10 minutes.

**Fix.** An agent whose guard is in a pod, or has parts that can pass their ranges, announces itself every 2 to 4 s until the leader says that it has that on record.
At first the leader asked each node once, after the switch. A lost answer, or an election just then, still left the word out for minutes.
The agent begins again in each new epoch, since an independent test, by a model, restored a backup from before the switch (`old-backup-forgets-that-a-guard-is-in-a-pod`).

**Cost.** Those announcements, for as long as the roots are older than the agents.

**Tests.** `TestAnUngatedGuardIsKnownSoonAfterTheSwitchOfFormats` and `TestAnUngatedGuardIsKnownThoughItsWordIsLostAtTheSwitch`; script `upgrade-forgets-that-a-guard-is-in-a-pod`.
