# Nodes went unbilled until their agents were upgraded

**Found by** a model, while it tested the upgrade. Under new roots and managers, a job on agents of 0.3.0 had no energy.

**Cause.** Those agents answer no question, and managers skipped the counts that they do send.

**Fix.** The manager keeps 90 s of those counts, and answers in the agent's place. Nothing changes for the roots.

**Cost.** Counts come up to 5 s apart. A date within a job's time, such as a suspension, divides that span at its mean draw, and the peak is a mean over it. A takeover or the agent's restart leaves up to 5 s as a gap. `power` still has these nodes as unmeasured.

**Test.** `TestAnOldAgentsCountsAnswerForAllOfItsJobOnce`; on real processes `unbilled-until-agents-upgrade`.
