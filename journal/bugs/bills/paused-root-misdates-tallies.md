# A paused root billed a job the draw before it

**Found by** an independent test of the core, by a model.

**How it showed.** A follower was paused from just after a job's start until 22 s after its end. The job's 600 kJ were then billed as 1,365 kJ with no gap, on every root.

**Cause.** A tally gives its age and no date, so a root dates it by its arrival. Those that had waited in the socket looked like the tallies of nodes that heard of the job late, and the
time before them was filled from the draw before they opened. No fresh repeat came to correct that. The record had no gap, so it won over a right one that had.

**Fix.** `joblog/stalls.go`. A root whose loop has stood still for 2 s drops the tallies that it reads in its next second, as if the network had lost them.

**Options that lost.** Distrusting tallies only where the root learned of the end late misses a pause in the middle of a shared node's job. The kernel's time of arrival would be exact, but must pass through the whole transport.

**Test.** `TestAPausedRootBillsNothingByTalliesThatWaitedForIt`; `paused-root-fills-gap`.

**Cost.** If all roots stall at once, a bill is whole only with the agents' next repeat, 5 s later. The last tally of an agent that stopped meanwhile is then lost, and up to 5 s are a gap.
