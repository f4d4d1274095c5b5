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

## What was run

- 32,400 fresh seeds of the package's nine storms lost nothing and always recovered. 15,600 of them began with four or six roots. The aim was 100,000.
  About 52,000 more were played later, with no exact count kept, of which one failed by the test's own race, which is mended. A last 16,200, 1,800 of each storm from seed 7900000, all passed. That makes about 100,000, on several commits.
- Each rule above has a removal that a test catches.
- An outside checker ran 9,600 busy nodes on `inband` devices under 24 MW, on one host. It cut the power of the roots and managers, left one root dead, and rolled another back to before a lowering.
  No run needed an operator or lost the lowering. With `keep`, the settings dipped by 0.01 MW at most.

| Roots | From their start to 99% of the cap | The same, on a host so crowded that it lost over 4 MW with no fault |
|---|---|---|
| 4 | 2.2 s | 9.6 s |
| 6 | 2.2 s | 32.1 s |

Each figure is one run.

## What the extra root costs

A commit waits for one more acknowledgement, so for the slowest of three disks in place of two, or of four in place of three.
`BenchmarkSizes` runs all four sizes in turn, on loopback and one disk. These are three runs of 400 requests each, on a host with four times more runnable threads than cores.

| Roots | A commit, ms: p50 | p99 | A notice, ms: p50 | p99 |
|---|---|---|---|---|
| 3 | 1.20–1.47 | 7–12 | 1.33–1.39 | 9–11 |
| 4 | 1.38–1.70 | 9–11 | 1.48–1.70 | 10–12 |
| 5 | 1.46–1.81 | 10–17 | 1.42–1.67 | 8–14 |
| 6 | 1.67–2.26 | 8–15 | 1.75–2.12 | 10–16 |

Run by run, the fourth root adds 0.2 to 0.3 ms to the median, and the sixth 0.2 to 0.5 ms. The tails are the host's, and show no difference.

It also costs some safety margin. Half of the roots are no majority, so an even split stops both sides. And old disks that are all but one of a former four or six can now elect a leader, where it used to take all of them.
Among today's roots those are a minority only if the cluster has since grown from four to seven, or if removed roots come back with their disks. They must also hear none of the others.

## What lost

Managers as witnesses could serve three roots. But while a root is down, each commit must then reach their disks, so losing them too would stop takeovers. It was not built.

## Wrong guesses

- The first version had only the delay of trust, and passed 6,000 seeds. That is too little for six: see `TestALateAcknowledgementCompletesNoForgottenMajority`.
- Keeping promises back at every size stopped commits that three and five roots may make. It now applies from six members on.
