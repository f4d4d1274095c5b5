# A cache that named later roots ended the doubt of rolled-back ones

**Found by** an independent test of the fixes to the roots, by a model (`any-cache-vouches-for-rolled-back-roots`). With only the manager's cache lost, the nodes got 198 kW after 150 kW was saved.

**Cause.** Any agent that had followed an epoch vouched for the disks. Its list of roots was compared with nothing.

**Fix.** The root keeps the latest version of the list that it has heard, and is vouched for only while it has that version itself. An agent's word raises a doubt, which an operator can end; only a manager's makes roots withdraw.

**Cost.** An agent that holds the list of a rehearsal makes the next power cut need `confirm`.

**Test.** `TestRebootedRootsTakeNoManagerUntilACacheOrAnOperatorVouches`.

**Afterwards.** A second independent test found [two more ways](first-cache-outvotes-later-ones.md).
