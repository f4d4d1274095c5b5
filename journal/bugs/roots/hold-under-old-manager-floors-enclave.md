# One hold under an old manager floored its enclave

**Found by** an independent test of recoveries, by a model.

**How it showed.** Half way through an upgrade, `node set n01 --reclaim-after 30s` put 64 nodes at their floors (`faults/roots/hold-under-old-manager-floors-enclave.sh`).

**Cause.** An old manager is sent nothing for an enclave with a hold, and nothing refused the hold.

**Fix.** The API refuses it, in a dry run too, while such a manager is in use.

**What lost.** A refusal in `Submit` would miss dry runs, and keep the simulator from reaching the state in which a manager goes back to the old version.

**Tests.** `TestAHoldIsRefusedWhileAnOlderManagerIsInUse`.
