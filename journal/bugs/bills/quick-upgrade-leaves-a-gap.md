# Restarting agents just after their managers leaves a gap

**Found by** an independent test of upgrades, by a model. With restarts 0.3 s apart, running jobs lacked 1.6 to 3.7 s of every node, in 6 of 7 tries. **Partly fixed.**

**Cause.** A stopped agent's time is the difference of two counters. A manager that had just taken over got only the last.

**Fix.** An agent's last report also has its counters at the last three checkpoints. 11 of 15 such restarts then lost under 0.2 s.

**Left open.** In the two other cases that were traced, the agent stopped before any new manager had called it, so its last report went to one that had gone (`quick-upgrade-leaves-a-gap`).
Having it wait for a manager was not tried. No message confirms that report, so every stop would be slower.

**Test.** `TestAnAgentThatStopsSendsItsCounter`.
