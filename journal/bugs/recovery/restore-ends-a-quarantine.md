# A restore ended a quarantine

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two BMCs were caught after a backup. The roots were restored while the agent was stopped, and the draw then passed an enforced cap by 10%.

**Cause.** Only the roots' state and the running agent knew of a quarantine.

**Fix.** The agent keeps a file for each quarantined node, with its machine's ID. The next agent begins in quarantine, and keeps telling the roots.

**Cost.** None. The quarantine is still lost if that directory is lost together with the roots' state.

**Tests.** `TestAQuarantineOutlastsItsAgentButNotItsMachine`, `TestAQuarantineOutlastsARestoreAndARestartOfItsAgent`; script `restore-ends-a-quarantine`.
