# A new leader called healthy nodes silent

**How it showed.** Just after an election, `node list` and `job check` said that healthy nodes did not answer. The tests on real processes had hidden that by asking `job check` again.

**Cause.** A root waited for missing readings only if it had lately had them all. A new leader never has.

**Fix.** It also waits during the first two lease terms after an election or a takeover (c58c8d46).

**Cost.** In that time a read takes about 3 s if readings really are missing. `BenchmarkNodeList` has no manager, so it leaves its first call untimed.

**Tests.** `TestANewLeaderHearsTheManagersBeforeItCallsNodesSilent` and `TestTheFirstListsAfterAnElectionHaveEveryReading`, both on virtual time.
Without the fix, a node that draws 1,925 W counts as 3,100 W in the lists of jobs and circuits, and `job check` offers it 1,200 W.

**Wrong guess.** The second test at first also demanded even shares as soon as a lowering was enforced. In 11 of 972 tries a share was still 3 to 6% low, which breaks no promise.
