# A job at a registered maximum was recorded as waiting for watts

**Found by** an independent test of the jobs' records, by a model.

**How it showed.** On nodes held by `node set --max`, `job show` and `usage` blamed `catching_up` for the job's whole time, while `why` said `hardware`.

**Cause.** The agent knows only its device's own maximum, and counted what it lacked of that.

**Fix.** A grant says when it is the most that the node is registered for, and that time does not count as throttled. The bound on the energy withheld still includes it.

**Test.** `TestANodeAtItsRegisteredMaximumIsNotCountedAsWaitingForWatts`, and `faults/bills/max-recorded-as-catching-up.sh`.

**Cost.** One flag in a grant.
