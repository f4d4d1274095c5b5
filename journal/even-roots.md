# A power cut after which one root stays dead

**Problem.** A rebooted root waited for all the others, so four intact roots of five waited for an operator, with every node at its floor.
An odd number has to. A and B of three save a lowering, B is rolled back and A dies: B and C then look as after a plain power cut.

## Why an even number can spare one

There are 2f+2 voters, a majority is f+2, and at most f disks are old or empty. A disk counts so until its root is trusted.
A restarted root R takes the reports of 2f+1 voters, its own among them, all made after it began.

1. Any commit or election has f+1 members among those, so one with a good disk. If it was complete before the reports, the highest term and the longest log cover it.
   R does not vote in that term, nor for a shorter log.
2. A leader or candidate that reports has heard of R's new run. It no longer counts what the old run promised.
3. That leaves a majority which the silent root completes after the reports, with a promise that R has forgotten.
   - With four, it shares two disks with any other majority, and only one may have forgotten. R counts as that one until an entry younger than its run is committed, which ends all earlier campaigns.
   - With six, both shared disks may have forgotten. So the good member keeps its promise back until the silent root shows that it knows the new runs (`keepsFrom`).
     By then that root has dropped its campaign and all uncommitted acknowledgements (`forgetPromises`).
4. These voters commit the first step of any change of the roots, so by 1 R sees that step, and then waits for all.
5. Older programs lack the rules in 3. So some log must have held format 6, which shuts them out.

The argument treats an empty disk like a hidden rollback, so an empty one votes too, for a log that reaches the bar.

## Wrong guesses

- The first version had only the delay of trust, and passed 6,000 seeds. That is too little for six: see `TestALateAcknowledgementCompletesNoForgottenMajority`.
- Keeping promises back at every size stopped commits that three and five roots may make. It now applies from six members on.
