# A rolling restart of the managers held up "enforced"

**Found by** an independent test of the core, by a model.

**How it showed.** Each of ten enclaves had a dead node, and their managers were restarted 2 s apart. A lowering fitted at once, but was not called enforced until the last had restarted (`rolling-restart-holds-up-enforced`).

**Cause.** A successor waits a lease's term for a silent node's sensor, since its predecessor may have doubted that. The leader forgot at each takeover what the enclave had proved, so it needed a moment at which no enclave was waiting.

**Fix.** What an enclave has proved outlasts its takeovers.

**Test.** `TestTakeoversThatOverlapDoNotHoldUpALowering`.

**Cost.** None.

**Left.** A lowering still waits up to 2.8 s for an enclave that has a dead node and has just been taken over.
