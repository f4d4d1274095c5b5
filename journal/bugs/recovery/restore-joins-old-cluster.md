# A restore joined the old cluster and said that it had worked

**Found by** independent tests of the operator's tools and of the roots, and a trial of others' leads, all by models.

**How it showed.** With two roots still running, `restore --cap 120kW --new-tokens --exit` on the third exited 0. The cap and the tokens were the old ones.
`--create --exit` did the same.

**Cause.** An empty root copies any cluster that it finds, and the command waited only until there was one.

**Fix.** No cluster is created until each root has seen all the others empty and ready to create the same one. A run remembers whether it has seen that
(`consensus/founding.go`). If it comes to hold a cluster without it, a restore or `--create --exit` stops with an error.

**Options that lost.** A digest of the first state cannot tell two restores of one backup apart. Comparing the epoch with the time trusts clocks.

**Tests.** `TestARestoreOrACreationFailsInAClusterThatIsInPlace`, and `faults/recovery/restore-joins-old.sh` and `create-joins-old.sh`.

**Cost.** A restore that is started again on one root, after the others have finished theirs, fails too. A plain start then catches that root up.
