# A saved change exited "nothing changed", or was in no log

**Found by** a design review, a trial of others' leads, and independent tests of the clients, the limits and the page, all by models.

**How it showed.** `cap set`, `node rotate-key` and `token create` exited 2 when their output could not be written, and so did a `slurm on` or `slurm off` that gave
up after saving. Revoking one's own token exited 5. A limit that was about to start was not waited for. The page said "Nothing was changed" at a second
confirmation after "may or may not be saved". A change whose caller had gone was in the history, and in no log.

**Cause.** Each error was judged by itself, with no memory of what had come before it. The log was written by the call, after it had waited for the outcome.

**Fix.** The client remembers whether it has saved anything, or may have, and the exit code is chosen with that in hand. The page keeps its doubt for as long as
it keeps the request. Every root logs from the history. Logging in the call's callback was the first idea, but it misses a change whose leader dies.

**Tests.** `TestASavedChangeWhoseOutputIsLostDoesNotExitAsIfNothingChanged`, `operate/saved.txtar`, `TestEveryRootLogsAChangeOnce`, and
`TestAChangeThatMayBeSavedStaysInDoubtAtASecondConfirmation` in a browser.

**Cost.** There is a new exit code, 9. A change has a line in each root's log, not only the leader's.
