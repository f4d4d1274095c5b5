# A root advised `--without` during a plain restart

**Found by** a model, as a lead. It was then shown on real processes, in six restarts of six.

**How it showed.** While root 3 was down, root 2's process restarted. For up to 0.4 s root 1 advised `--without`, in its log too.

**Cause.** A root that has its ticket votes at once, but is catching up until there is a leader. That passed for a root that waits to be admitted.

**Fix.** A root that has caught up, and hears a majority that votes, says only that it waits for a leader.

**Test.** `TestNobodyIsToBeGivenUpForAReplicaThatHasItsTicket`.
