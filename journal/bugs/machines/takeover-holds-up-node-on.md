# A takeover holds up `node on` for nodes that lost power (open)

**Found by** an independent check of a record, by a model.

**How it shows.** Nodes with an endless hold lose power with no `node off`, their floor is raised, and their manager restarts. `node on` is then not enforced, though the floors fit their circuit. No limit is passed, and `node off` ends it, as `status` says. 0.4.0 does the same.

**Cause, as read.** The new manager does not know what they held, and counts them at their highest setting. Their raise then waits for room that the circuit cannot have.

No fix has been tried.

**Test.** `takeover-holds-up-node-on`, which is expected to fail.
