# A lowering over silent stuck devices was plainly enforced

**Found by** an independent test of the real programs, by a model.

**How it showed.** Sixteen stuck devices had a paused agent. A cap of 130 kW was called enforced while 160 kW was drawn.

**Cause.** Only answering sensors are awaited, and the answer did not say so.

**Fix.** After the word enforced, `cap set` and the commands of limits count the nodes that are silent or not held back. Waiting for them was rejected: one dead or idle node would then keep every lowering from being enforced, against the promise of 5 s. The same holds for a job in a long dip, whose readings are those of a sound device.

**Tests.** `TestNodesThatNoSensorVouchesForAreCounted`; script `enforced-while-stuck-nodes-pause`.
