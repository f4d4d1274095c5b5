# Roots that resumed without a dead one did not switch formats

**Found by** an independent test of the fixes to bills, by a model. Root 3 died in an upgrade from 0.3.0, and the others were restarted `--without 3` with no reboot. Nothing was billed.

**Cause.** [The earlier fix](dead-root-stops-all-bills.md) gave a root up only while comparing logs, which a root with a ticket skips.

**Fix.** A root also gives it up at its own start, and stops counting its format once it is missing. A first attempt failed on one seed, where the dead root's last hello arrived after the restart and counted as its return. Now only later hellos do.

**Rejected,** by reasoning: having working roots pass the option on, since a root of 0.4.0 would take that as leave to recover without the other. So after a restart with tickets, the leader needs the option itself.

**Test.** `TestResumedReplicasLeaveBehindOnlyOneThatStaysDead`; on real processes `without-does-not-switch`.
