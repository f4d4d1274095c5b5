# After a root moved, the others could not pass calls to it

**Found by** an earlier independent check, by a model.

**How it showed.** A root was replaced at a new address, and later led. A lowering that was sent to either other root failed (`faults/roots/root-moved.sh`).

**Cause.** Only raft's links learned the new address. Forwarding, metrics, the copying of records and the list of versions each read the cluster file as it was at the start.

**Fix.** The links remember where they last reached each root, and all of those ask them.

**Tests.** `TestRootMovesToNewAddress` and `TestCallsFollowARootThatHasMoved`.

**Cost.** None.
