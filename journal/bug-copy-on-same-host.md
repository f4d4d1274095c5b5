# A copied machine at its original's IP address counted as one machine

**Found by** a model, by reading the fix in [bug-two-machines-one-id.md](bug-two-machines-one-id.md). It was then shown on real processes.

**How it showed.** Eight copies started at other ports of their originals' address. The settings came to 129.5 kW under an "enforced" cap of 120 kW (`faults/copy-on-same-host.sh`).

**Cause.** A known ID at another port was taken for a restarted agent, with no probe.

**Fix.** The former port is probed like a former address. **Test.** `TestAnIDAtASecondAddressIsACopyOnlyIfAnotherAgentAnswersAtTheFirst`.

**Cost.** An agent that restarts at another port is served a third of a second later.
