# One dead agent closed a whole partition

**Found by** an independent test of the clients, by a model.

**How it showed.** With ample power, the manual's script for keeping jobs waiting set the partition down for as long as an idle node's agent was dead (`dead-agent-closes-partition`).

**Cause.** `job check` rightly says that a job would not get its power on that node. The script took that for a shortage.

**Fix.** The answer has `power_short`, which goes by the nodes that answer, and the script reads that. Changing the exit code would have broken other scripts.

**Test.** `TestASilentNodeIsNoShortageOfPower`.
