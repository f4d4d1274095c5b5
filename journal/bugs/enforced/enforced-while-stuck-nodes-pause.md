# A lowering over silent stuck devices was plainly enforced

**Found by** an independent test of the real programs, by a model.

**How it showed.** Sixteen stuck devices had a paused agent. A cap of 130 kW was called enforced while 160 kW was drawn.

**Cause.** Only answering sensors are awaited, and the answer did not say so.

**Fix.** After the word enforced, `cap set` and the commands of limits count the nodes that are silent or not held back. Waiting for them was rejected: one dead or idle node would then keep every lowering from being enforced, against the promise of 5 s.

**Why the cap itself cannot be held.** The devices stuck at their highest settings, which were also their grants, so no reading before the pause was wrong, and none comes after it. The roots hear exactly what they would of sound devices.
For those, `reuse` and `cap_change` demand that the watts are given away and the lowering is enforced. An operator who does not trust the dead-man timer gives the nodes `reclaim_after`, as real nodes have by default. They then count at their last grants.

**Tests.** `TestNodesThatNoSensorVouchesForAreCounted`; script `enforced-while-stuck-nodes-pause`.
