# `restore` refused its backup's own cap, and `confirm` refused halfway

**Found by** an independent test on real processes, by a model.

**How it showed.** A backup was taken while a load's reading passed the cap. `restore --cap` with that same cap was refused, as if it did not fit the floors.
After another restore, `confirm` saved the circuits and limits, and was then refused for want of `--gone`. Its dry run had shown no refusal, and the history later left `--gone` out.

**Cause.** A recovery held its cap to the rule of `cap set`, by a reading as old as the backup. `confirm` is several changes, and only the last checks the keys.

**Fix.** In format 6, the loads count against a recovery's cap only as far as they fitted the last one. So that cap can always be named again, and a lower one must still fit them. Nothing is leased before the loads are confirmed.
`confirm` first sends its last change as a dry run. Each of its changes is refused if anything else has changed, so the dry run's answer stands.

**Tests.** `TestARecoveryTakesTheLastCapThoughALoadHadPassedThat`, `TestARestoreTakesItsBackupsCapThoughALoadHadPassedThat`, `TestConfirmFindsARefusalOfItsLastStepBeforeItSavesAny`.
