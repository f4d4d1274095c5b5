# A log that nobody read stopped the leader's answers

**Found by** an earlier independent check, by a model.

**How it showed.** The reader of the leader's standard error hung. The leader stayed in office, but `cap set` and `backup` never ended (`faults/roots/log-stalls.sh`).

**Cause.** Each line was written by the goroutine that logged it, which waited for room in the pipe. Managers and agents did the same.

**Fix.** Lines go to a queue of 8 MiB that another goroutine writes. When it is full, lines are dropped, and the log later says how many.

**Test.** `TestReaderThatHangsHoldsUpNoWriter`.

**Cost.** A process that is killed can lose its last lines. The history still has every saved change.
