# The prolog ran `squeue`

**Found by** an earlier check, by a model.

**How it showed.** With a `qos.yaml`, every job's prolog asked `slurmctld` for its QOS. Slurm's guide says that a prolog should run none of its commands.

**Cause.** Slurm 22.05 does not put the QOS into the hook's environment.

**Fix.** The hook goes by its environment alone. Asking from a process that outlives the prolog would have cost `slurmctld` the same call for each job.

**What that broke.** A job had its partition's priority until the next reconciliation, up to 30 s. So the reconciliation's unit now stays for its period, looks at the roots' jobs
every 2 s, and lists again if one has started with no QOS. That is one `squeue` in 2 s at most, however many jobs start, and no prolog waits for it.

**Test.** The last step of the hook's test on real Slurm, in `packaging/slurm_test.go`. `TestAJobWithNoQOSFromTheHookIsReconciledSoonAndOnce`; `qos-comes-late`, with a stand-in for Slurm.

**Cost.** Where Slurm gives the hook no QOS, a job has its partition's priority for about 2 s.
