# Restarting agents just after their managers leaves a gap

**Found by** an independent test of upgrades, by a model. With restarts 0.3 s apart, running jobs lacked 1.6 to 3.7 s of every node, in 6 of 7 tries.

**Cause.** A stopped agent's time is the difference of two counters. A manager that had just taken over got only the last.

**A first fix.** An agent's last report also has its counters at the last three checkpoints. 11 of 15 such restarts then lost under 0.2 s.

In the two other cases that were traced, the agent stopped before any new manager had called it, so its last report went to one that had gone.

**Options.** The agent could wait until a manager has answered its last report. That uses up the lease that a quick restart must keep, and the manager may stop next.
It could keep its counters, and have the next run send them again. But counters answer only for the checkpoints at which they were taken.

**Fix.** A stopping agent leaves its whole past in a file beside its device, up to 7.4 kB a node. The next run answers for that time too, in the same epoch.
Its reports say how far back it knows, so a manager does not add the stopped agent's counters again. A date that comes after an upgrade now finds its readings as well.

**Costs.** One byte in each report. A manager of 0.5.0 does not know the new field. It may count the stopped agent's time twice, but only as far as that fills the gap of the restart.
The jobs that grants had named are not kept, so a restarted agent is still no witness after a restore.

**Test.** `TestAnAgentAnswersForThoseThatStoppedBeforeIt`, `TestAStoppedAgentsCountsAreNotAddedToAnAnswerThatHasThem`; on real processes `quick-upgrade-leaves-a-gap`.
