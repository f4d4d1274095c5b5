# A device was named for a grant that it was never given

**Found by** an independent check of 9,600 nodes under faults, on a crowded host. One `status` named obedient `bmc` devices as departing, amid lost messages and takeovers.

**Cause.** A device departs once it has lacked the newest grant for two writes and a second. But an agent does not write a grant that has too little time left, as those of a manager
that has lost touch with the roots do. The device was charged for that time too, counted from its last write before.

**Fix.** A device that has the last setting that was written to it owes nothing (`noteLag`).

**What is not known.** The check kept no reports, so the cause was found by reading the code, and shown by `TestADeviceIsNotBlamedForGrantsThatItWasNeverGiven`. The run may have met another:
simulated writes stall with their agent, and only the part of a stall beyond 0.5 s is excused.
Without the fix, no obedient node was reported in one more run of that case, in six at 512 nodes, or in 3,000 seeds.
