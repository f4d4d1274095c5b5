# The commands that `init` printed brought the first cap back

**Found by** an independent review of the changed scripts, by a model.

**How it showed.** The cap was lowered from 190 kW to 100 kW. Every machine was then installed again with the printed commands, and the nodes got 190 kW with no warning.

**Cause.** When the roots stopped taking the file's cap, `init` began to print it in the command for `--create`. A runbook that keeps that command is a file with an old cap.

**Fix.** `init` and `site init` print `--cap CAP`, which is refused as it stands, and say that it is the cap of that day.

**Test.** `TestThePrintedCommandsKeepNoCapForALaterRebuild`, and the script `printed-commands-bring-back-the-first-cap`.
