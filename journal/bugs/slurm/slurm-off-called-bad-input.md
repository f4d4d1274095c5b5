# `slurm off` exited "bad input" for nodes that still ran

**Found by** a model. No note says in which test, so this entry is written from the change itself.

**How it showed.** `slurm off` gave up on a node whose agent still answered, or whose key had ended, and exited 2. `node off` exits 1 for a node that is still heard.

**Cause.** The command found that out from the list of nodes, and returned a plain error. An error with no code counts as bad input.

**Fix.** Both are refusals, so the command exits 1 if it has changed nothing, and 9 if it has freed other nodes' floors.

**Test.** `TestPowerSavingSwitchesNodes`; `slurm-exit-2`.

**Cost.** A `SuspendProgram` that looks for exit code 2 must look for 1 and 9.
