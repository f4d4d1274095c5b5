# A takeover on slow storage dropped its nodes (open for a manager that dies)

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With syncs of 1.5 s on all roots, stopping one of two managers dropped its nodes to their floors for about 2 s (`takeover-on-slow-storage-drops-nodes`).

**Cause.** A successor needs a fence, which is an entry of the log. Each write is two syncs in a row, of the log and of the mark, and another write may be under way. That is 3 to 6 s, and a lease lasts 2.8 s.

**Fix.** A manager that gets SIGTERM says so in its heartbeats, and serves until its enclaves have gone to others. It ends at once if no other manager is up, if no leader answers, or if the leader is of 0.6.0. It waits for 20 s at most.

**Still open.** A manager that dies on such storage still costs its nodes their leases (`HOW=KILL`). Even one sync after the write that is under way would be too late.
It would take fences that the leader issues without the log, and which the next leader must then learn of and outrank. That was not tried.

**Tests.** `retiring_test.go` in the simulator.

**Cost.** A flag in each of `Hello` and `Welcome`. A manager takes a commit longer to stop, and its enclaves no longer wait 300 ms to be missed.
