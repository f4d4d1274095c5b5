# An abandoned `node off` was saved after a later `node on`

**Found by** an independent test of the clients, by a model.

**How it showed.** `slurm off` gave up while the leader still probed. `slurm on` then succeeded, and a moment later the nodes were off, and booted with no floor reserved.

**Cause.** A request to switch off waits outside the log for its probes, and other requests passed it. A machine that boots is silent, so the probes agreed.

**Fix.** A request to switch on or add first has the log refuse the waiting requests that name any of its nodes, and ends their probes (`root/poweron.go`).

**Tests.** `TestARequestToSwitchOffIsNotSavedAfterALaterOneToSwitchOn` and `faults/machines/off-after-giving-up.sh`.

**Wrong turns.** Answering the waiting request with "try again" would have had a caller that is still there switch the nodes off a moment later.

**Cost.** The refusal is for the whole list, so the other nodes in it keep their floors until it is said again.
