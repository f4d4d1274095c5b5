# One failed lookup of a user split every job's run

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** The name service failed during one reconciliation. `squeue` exited 0, and gave every job the user `nobody`. Each run was ended and begun anew,
pinned priorities were lost, and the time until the next list was billed to `nobody`.

**Cause.** The connector took Slurm's word for "unknown" as a name, and the roots pass nothing on between owners.

**Fix.** `nobody` is sent as no user, which a later list fills in. Later versions of Slurm print the number in its place, and a number does not replace a user whom the roots have.

**Tests.** `TestAUserWhomSlurmCannotLookUpIsNoOtherUser` and `faults/slurm/name-lookup-splits-job.sh`.

**Rejected.** Sending no user for every number: some sites' user names are all digits.

**Cost.** Jobs of the real user `nobody` have no user. If a job's first notice has the number and a later list the name, it still had two runs, until [a later fix](number-then-name-splits-job.md). That was read from the code, as only Slurm 22.05 was tried.
