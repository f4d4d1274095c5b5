# With distant roots, one death dropped most leases

**Found by** the project's own journal.

**How it showed.** With all roots 200 ms away, a manager's death sent all its nodes to their floors, and the leader's up to all nodes (`faults/roots/distant-roots-and-a-kill.sh`).

**Causes.**
- A follower's count of the managers that favour it reaches the leader 200 ms late. When a manager died, the leader's own count fell first, so it handed over in the middle of the takeover.
- `lease.Anchors` kept one reading that waited for confirmation. With a long round trip, each answer then confirmed a reading that was up to a round trip older than it
  could have been, at the root and again at the manager. That took a second off what was left of a lease.

**Fix.** A follower must be the favourite for a round trip longer. Anchors keeps up to eight waiting readings.

**Test.** `TestADeathUnderDistantRootsCostsNoLease`.

**Cost.** A distant leader that is slow stays one round trip longer.

**What is left.** In 16 simulated runs of each death with 128 nodes, none drops at 200 ms on `ideal` and `inband`. On `bmc` up to 20 do, at 250 ms up to all, and at 300 ms always most.
A manager that runs but reaches no node [has a lower limit](../leases/survey-waits-out-the-distance.md).

**A third cause** showed later, in 2 of 12 runs with 512 nodes. A page of the roster overtook the successor's first offer, was dropped, and came again a round trip later. The offer now has a head start.
I first blamed `lease.Anchors` again, but 16 or 32 waiting readings changed nothing, and nor did barriers twice as often.
