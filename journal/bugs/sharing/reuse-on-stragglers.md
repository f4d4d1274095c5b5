# Jobs that dip for uneven times leave too much owed (open)

**Found by** an independent test of reuse, by a model.

**How it showed.** On `ideal` devices, the machine is owed 0.7 to 0.8% of the cap on 4 seeds of 4, where 0.55% is allowed (`reuse-on-stragglers`).

**Cause.** Not traced. Such devices get no room, so that is not it. No fix was tried.

**Test.** `faults/sharing/reuse-on-stragglers.sh`, which is expected to fail.
