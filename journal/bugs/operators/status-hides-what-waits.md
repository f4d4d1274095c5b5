# `status` hid pending changes, and called a limit in effect "coming"

**Found by** independent tests of the clients and the limits, by models.

**How it showed.** After 20 repeats of `cap set --ramp`, `status` listed no other pending change and warned of none. After 1,000, every change of nodes was
refused. With the roots' disks stalled, a limit that had started was "coming", and nothing said why the machine was at its floors.

**Cause.** `status` took the 20 oldest pending changes, and only then left out the ramps. The bound on waiting changes counted ramps too. A limit's state went by
the log's time, which stands still when nothing can be saved.

**Fix.** The bound of 20 is for each kind, and a cap counts only once its ramp has arrived. A limit's state goes by the roots' clocks. The test that stops
renewals also gives the warning `leases_stopped`, and the code `stalled` in `why`.

**Tests.** `TestACrowdOfPendingChangesHidesNoOtherKind`, `TestRepeatsOfACapsRampKeepNoChangeOfNodesOut`, `TestALimitIsInEffectByTheClocksThoughTheLogHasStalled`.

**Cost.** A status may list more than 20 pending changes. A ramped cap that has arrived and is not yet enforced has the age of its request.
