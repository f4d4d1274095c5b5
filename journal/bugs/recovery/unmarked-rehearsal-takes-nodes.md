# A practice restore took agents unless it was marked

**Found by** independent tests of recovery and of halls, by a model (`rehearsal-takes-a-cut-off-agent`, `rehearsal-takes-a-cut-off-hall`).

**Cause.** A restore was live unless the operator thought of `--rehearse`.

**Fix.** `restore` refuses until it is told which it is. In both scripts the operator now says `--rehearse` only if `restore` asks.

**Cost.** Every runbook needs `--live`.

**Test.** `usage.txtar`, of the commands' tests.
