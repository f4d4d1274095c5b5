# After a restore, `job end` billed until the call with no gap

**Found by** a model that read the code.

**Cause.** If the agents have restarted too, [nothing tells](one-call-two-meanings.md) a job that has just ended from one that is long over. The call was believed, and the bill looked sure.

**Fix.** The measured time since the restore is also a gap, until the job's nodes or a scheduler's dates show that it ran.

**Rejected.** Charging nothing for that time. A job that did run on would lose measured energy, which `revived-end-unbilled` and `end-with-reason-drops-energy` forbid. So a job that was long over still pays until the call, and its gap covers the excess.

**Tests.** `TestARevivedRunIsBilledOnlyAsFarAsSomethingShowsThatItRan` and `TestARunInDoubtIsCountedBeforeItsAgentsForget`, which demanded no such gap before.
