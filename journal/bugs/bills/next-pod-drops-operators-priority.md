# A job lost an operator's priority between two of its pods

**Found by** an independent test of the connectors, by a model.

**How it showed.** A Job ran its pods one after another. After the first, it came back without the priority and the maximum that an operator had set.

**Cause.** The connector ends a job that has no pod, and an operator's choices ended with it.

**Fix.** From format 7 on, the roots keep those for ten minutes. A start notice with `resize`, as the connector sends, gets them back for the same id and owner.

**Tests.** `TestAnOperatorsPriorityOutlastsThePauseBetweenTwoPods`; on real processes `next-pod-drops-operators-priority`.

**Cost.** A new Job that takes an old one's name in the same namespace within ten minutes gets them too. `job clear` on the running job prevents that.
