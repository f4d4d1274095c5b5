# A restarted agent asked about its epoch too late

**Found by** an independent test of the fix for replaced clusters, by a model. That fix had caused it.

**How it showed.** Under a manager of 0.2.0, on `bmc`, up to 14 of 64 nodes fell to their floors at a restart of 0.9 s (`restart-waits-for-epoch`).

**Cause.** The agent put the first call off, and asked its roots only in its next announcement, 500 ms later.

**Fix.** It announces itself as soon as it first doubts an epoch.

**Test.** `TestTheRootsAreAskedAboutAnEpochAtOnce`, seen to fail.

**Cost.** One more announcement.

## The script still failed on a busy host

It did so in one run of three under a manager of 0.2.0, and once in a run of all scripts, when one node of 64 fell. The epoch had nothing to do with it.
The simulator now plays the same restarts thirty times over, with the agents away for 0.9 to 2.1 s, since a busy host starts them late. It found four causes.

| Cause | Shortest absence that took a node to its floor | Fix |
|---|---|---|
| A new agent wants the highest setting, so its neighbours are cut. A manager of 0.2.0 gives no reprieve, so a setting is not renewed while its cut is on the way | 0.9 s, with reprieves switched off | None needed: that release no longer runs beside this one |
| A slow raise lands with the deadline that it set out with, up to 1.3 s older than the one that it replaces. If a cut had come meanwhile, nothing extended it until the next renewal | 1.2 s | The agent counts its renewal from the deadline in the device when a setting lands that is higher than its manager knows (`leaseBegan`) |
| The manager gives up on a node that has owed an acknowledgement for 5.2 s, and grants it its floor. A cut before the restart, the absence, and the new agent's own writes added up to that | 1.7 s | A new run starts that wait again |
| The agent dies in the 2 ms between such a landing and the answer to its report. A later, neutral change of timing showed this | 1.8 s | A reprieve also covers a raise that is still on its way |

With these fixes the first fall comes at 2.1 s, which is what a lease allows: 2.8 s, less 0.4 since the last renewal and 0.3 until the next call.

**Test.** `TestRepeatedRestartsOfAllAgentsTakeNoSlowNodeToItsFloor`, seen to fail without each fix.

**Not chosen.** The agent could remember the latest deadline that any grant allowed a write still on its way, and extend it on landing. That saves a report, but it is one more safety rule.
