# `node off` could be saved after its deadline

**Found by** a model, by reading the code.

**How it showed.** In the leader's own tests.

**Cause.** The deadline was checked before the wait for readings and probes, which takes up to 2 s.

**Fix.** It is checked again just before the request enters the log.

**Tests.** `TestNodeOffIsNotProposedPastItsDeadline`.
