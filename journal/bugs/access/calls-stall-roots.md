# Calls within their limits deposed the leader

Found by an independent test of the API at its stated limits, by a model.

**How it showed.** 240 changes of 80 weekday limits on a circuit, 600 ends in an array whose priority waited, and 100 searches by a viewer each cost an election (`weekday-limits-stall-roots`, `array-priority-stalls-roots`, `searches-depose-leader`).

**Cause.** A circuit's ceiling was worked out once for each of its limits. Every entry collected and sorted the array. Every search copied all running jobs. All this ran on the loop that sends heartbeats, because the guess at its cost missed it.

**Fix.** Each circuit is visited once, arrays have an index, and searches share one copy. Limits count in the guess. Whatever the guess, once no heartbeat has gone out for 50 ms, the next entry is applied beside the loop.

**Test.** `bounded_test.go` in `state` and in `apiserver`, which count bytes, and `TestShortWorkIsHandedOverOnceHeartbeatsAreOverdue`.

**Cost.** A search may wait 50 ms for the next copy. One single entry that is guessed short and takes long still runs on the loop.
