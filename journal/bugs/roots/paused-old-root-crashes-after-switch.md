# An old root that hung through the switch panicked

**Found by** an independent test of [the fix for a dead root](../bills/dead-root-in-upgrade-stops-bills.md), by a model. That fix had caused it. A root of 0.3.0 woke, read an entry of format 5, and panicked.

**Cause.** The leader noted an entry's format as it appended it, and raft sends entries before that. Until then no switch could come while an old root's link was up.

**Fix.** The format is noted when the entry is proposed.

**Test.** `TestAnOlderReplicaIsNotSentTheEntryThatSwitches`; on real processes `paused-old-root-crashes-after-switch`.
