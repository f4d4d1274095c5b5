# A recovery's end cut short the wait of a `node off`

**Found by** a model, while it tested a wrong guess on real processes.

**The guess.** A root that survives an accepted loss would count its 20 s of listening from its own start, and keep counts from an earlier recovery. It does neither: a new epoch resets all that a root has heard.

**How it showed.** An agent was silent for 18 s after the recovery began, and its node was taken for off after 16 s (`faults/machines/survivor-off-after-loss.sh`).

**Cause.** The 20 s applied only while the state was recovering, which can end after 12 s. They are meant to allow for two lost announcements from a machine that cannot be probed.

**Fix.** A root that has waited in a recovery listens for the whole 20 s. **Test.** `TestTheEndOfARecoveryDoesNotShortenTheListening`.

**Cost.** Such a `node off` waits up to 8 s longer.
