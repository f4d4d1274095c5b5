# Floors stayed reserved for machines that were off

**Found by** independent tests of the clients and leases, a trial of leads, an earlier check, and two later testers, all by models.

**How it showed.** `node on` just after `node off` made each machine that booted at a new address its own twin. One node that only the leader heard kept `slurm off` from
freeing any of its list. `slurm off` skipped nodes that were off but had a reserve, after a test boot or a restore. A node that never booted kept its floor for good.

**Cause.** `node on` forgot the word that the machine was down if the node had not yet left its enclave. A refusal named the heard nodes only in its text. `slurm off`
looked at a node's state and not at its reserves. The manual left out `ResumeFailProgram`.

**Fix.** Such a node forgets its machine once it is released, unless that has been heard since. The refusal has a field `heard`, and `slurm off` asks again without those
nodes. It includes every node that has a reserve. The manual has the missing step.

**Tests.** `TestAMachineThatWasSaidToBeOffIsNoTwinOfTheNext` and `TestEveryReservedFloorIsFreedButThatOfTheNodeThatIsHeard`; `faults/machines/quick-on-leaves-twin.sh`,
`off-batch.sh`, `slurm-off-skips-heard.sh`, `slurm-off-keeps-guess.sh` and `boot-fails.sh`.

**Wrong turns.** Letting the node go off and enter again would have freed, for a moment, a floor that had been called reserved.

**Cost.** None.
