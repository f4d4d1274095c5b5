# A copied machine at its original's IP address counted as one machine

**Found by** a model, by reading the fix in [journal/bugs/machines/two-machines-one-id.md](two-machines-one-id.md). It was then shown on real processes.

**How it showed.** Eight copies started at other ports of their originals' address. The settings came to 129.5 kW under an "enforced" cap of 120 kW (`faults/machines/copy-on-same-host.sh`).

**Cause.** A known ID at another port was taken for a restarted agent, with no probe.

**Fix.** The former port is probed like a former address. **Test.** `TestAnIDAtASecondAddressIsACopyOnlyIfAnotherAgentAnswersAtTheFirst`.

**A fix that failed.** Two announcements from the former port first counted as an answer. A seed repeated those of a dead run, and the restarted agent was told that it was a copy.
An answer must now echo the newcomer's run (`TestLateAnnouncementsOfADeadRunMakeNoCopyOfTheNext`).

**Cost.** An agent that restarts at another port is served a third of a second later. Probes and announcements gain a number.
