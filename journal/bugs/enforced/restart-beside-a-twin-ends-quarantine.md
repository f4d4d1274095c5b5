# A restart passed for a reboot, and ended a quarantine

**Found by** an independent test of quarantines, by a model.

**How it showed.** Eight agents had once moved to another address. Their devices stuck and were caught. After a restart of the agents, 155.5 kW was set under an enforced 150 kW.

**Cause.** An agent that may be a copy makes up an ID, which lasts only for its run. So each restart brought a new ID at the same address, as a reboot does.

**Fix.** The roots record that an ID is made up, and its successor at that address inherits the quarantine. A real reboot of such a machine then ends none either, which is the safer mistake.
Going by whether the name has a twin was rejected: `node off --spare` removes the twin, and the next restart still changes the ID.

**Again.** A restart at a new address left the quarantine with the old ID, and `node off --spare` then dropped it: 165 kW under 150 kW. A made-up ID now also inherits from the machine that it replaces.

**Tests.** `TestANewIDEndsAQuarantineUnlessAnAgentMadeOneUp`; scripts `restart-beside-a-twin-ends-quarantine` and `freeing-a-spare-ends-quarantine`.
