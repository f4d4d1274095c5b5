# A machine that was cut from the roots and its copy counted as one

**Found by** an independent test of [the fix for copied machines](two-machines-one-id.md), by a model.

**How it showed.** Eight machines were cut from all roots, but not from their manager, and their copies started. The settings came to 129.5 kW under an "enforced" cap of 120 kW, for good
(`faults/machines/copy-of-machine-cut-from-roots.sh`). So they did with no cut, if both agents were of 0.2.0 (`faults/machines/copy-with-two-old-agents.sh`).

**Causes.** Only the leader looked for copies, and it took the original's silence for a move. And it told agents apart by their runs, which those of 0.2.0 do not announce.

**Fix.**
- Every seal has always named the process that made it. That now tells agents apart, whatever their version.
- When a manager gets reports from another address than the roster's, it pings the two in turn (`manager/copies.go`). If two processes run at once, the leader records a second machine, and the manager stops serving it.
- A new run at a new address gets no grant while the last run's lease lasts, unless its own device has a lease. Both machines used to hold the same watts for up to 3 s.

| Option that lost | Why |
|---|---|
| The leader probes the former address through the manager too | It misses an original that is paused just then |
| The manager goes on serving the original | A successor calls only the listed address, and would give the original's watts away |

**Tests.** `manager/copies_test.go`, `TestASecondMachineThatOnlyItsManagerHearsHasAFloor` and `TestACopyIsCountedThoughAgentsAreOfTheLastRelease`.

**Cost.** One new kind of message. The copy gets the lease, as when its original is silent. A machine on two networks gets two pings every 16 s. An agent that restarts at
another port, and finds no lease in its device, can wait up to 3.2 s and its `settle` for the last run's grants to run out.

**What no fix can do.** A machine that neither the leader nor the node's manager hears is not known to exist.
