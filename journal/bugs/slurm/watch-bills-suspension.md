# Frequent lists billed a job half of its suspension

**Found by** an independent test of the clients on real Slurm, by a model.

**How it showed.** Under `--watch`, a preempted job that waited 40 s for its preemptor's epilogs was billed 31 s for 10 s run, with no gap.

**Cause.** Such a job is listed as running, and a list lets a pause of up to 3 s pass. A run was never cut to before the last list, so with lists 2 s apart, 2 s of every 4 stayed.

**Fix.** A resumed run may be cut to 3 s before the last list, which is all that this list could have let pass.

**Test.** `TestFrequentListsBillNothingToAJobThatIsOnlyPresumedToRun`; `watch-bills-suspension`.

**Left.** The job still gets a run of 0 s every 4 s meanwhile, which `usage` counts and which pushes real runs out of `job show`.
