# A restarted agent asked about its epoch too late

**Found by** an independent test of the fix for replaced clusters, by a model. That fix had caused it.

**How it showed.** Under a manager of 0.2.0, on `bmc`, up to 14 of 64 nodes fell to their floors at a restart of 0.9 s (`restart-waits-for-epoch`).

**Cause.** The agent put the first call off, and asked its roots only in its next announcement, 500 ms later.

**Fix.** It announces itself as soon as it first doubts an epoch.

**Test.** `TestTheRootsAreAskedAboutAnEpochAtOnce`, seen to fail.

**Cost.** One more announcement.

**What is left.** On a busy host the script still fails in about one run of three, with a few nodes at their floors. So it does when the agents are of 0.2.0 too (3 runs of 9), and
it never did under a manager of this version (15 runs, 9 of them with `HOW=network`). That points to the old manager, which the upgrade replaces before the agents.
