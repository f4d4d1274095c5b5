# The lab failed two kinds of run that broke nothing

**Found by** an independent test of the operator's tools, by a model.

| how it showed | cause | fix |
|---|---|---|
| With most disks `old`, the roots rightly waited, and `reuse` was called broken (`lab-old-disks`) | The auditor excused only empty disks | It treats both alike, as the roots do |
| After `feed set` by hand, a rightly refused cap was "not linearizable" (`lab-feed-by-hand`) | The feed was not among the changes that a record lacks | It is |

**Tests:** "an old disk and none" among the auditor's faults. The second has only its script.

**Cost.** None.
