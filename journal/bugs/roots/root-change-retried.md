# A retry removed another root, and a saved change could stay undone

**Found by** an independent check, by a model: the first by reading, the second in a recorded history.

**How it showed.** Root 4 was removed, and a new machine got its number. The removal was then sent again with its `request_id`. It got its first answer, and
removed the new root, with no line in the history (`faults/roots/root-change-retried.sh`). A retried addition likewise brought a removed root back.
Also, if the leader was lost just after it had saved such a request, the history called the change saved, but the roots changed only if a retry got through.

**Cause.** The history and the list of roots are two entries of the log, and the request's handler wrote both. So the second depended on a caller being there, and on which caller.

**Fix.** The leader makes the list follow the last saved change of each root, when a request comes and once a second. A retry adds nothing to the history, and so does nothing.
Changes from before a recovery are left out, since a restore goes by the cluster file (`faults/roots/restore-after-resizing.sh`).
Refusing a retry that a later change had undone would have mended only the first half.

**Tests.** Those scripts, and `TestASavedChangeOfTheRootsNeedsNoRetry`.

**Cost.** The leader reads through the history once a second.
