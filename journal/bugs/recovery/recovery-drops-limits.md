# A recovery dropped limits without asking

**Found by** the project's own journal, and by independent tests of the limits and of the operator's tools, by models.

**How it showed.** A backup from before the first circuit was restored, and a rack was leased far past its breaker. A backup taken during a ramp from
190 to 100 kW gave 190 kW as the last cap, and the lowering as enforced. Creating the cluster again by the manual passed the cap.

**Cause.** A recovery asked for a confirmation only if what it had kept showed circuits or limits. It ended a falling ramp as any new cap does.
A creation assumed that nothing had run before it, so it leased the first nodes watts that the others still drew.

**Fix.** Every recovery waits for `circuit confirm` and `limit confirm`. The last known cap is the one that the ramp was going to, and the lowering
is replaced unless the named cap is as low. `--create --accept-loss` builds the cluster from its file and then recovers it like any backup.
A plain `--create` does the same where a root's mark has outlived its data directory, so the earlier procedure is safe too.

**An option that lost.** Agents could tell a new cluster that they had served another. One stolen key could then send the whole machine to its floors.

**Tests.** `TestARestoreLeasesNothingWithoutEachConfirmation`, `state/recovery_test.go`, `TestACreationWhereAClusterWasIsARecovery`, and
`faults/recovery/restore-before-first-limit.sh`, `restore-drops-cap-ramp.sh` and `recreate-over-cap.sh`.

**Cost.** Two more commands after every recovery, even at a site that has no circuit or limit.
