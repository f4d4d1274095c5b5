# A short queue lost the same pages of every roster

**Found by** an independent test of the real programs, by a model.

**How it showed.** Behind a queue of 16 kB, one `floor set` sent an enclave from manager to manager until all nodes were at their floors.

**Cause.** Each copy of a roster was one burst from its first page, so its last pages never arrived.

**Fix.** Each copy begins at another page, and managers already keep the pages that they have. Resending only the missing
pages would need a new message, which older managers do not send. A new version of the roster still starts the transfer again.

**Tests.** `TestCopiesOfAListGetThroughAShortQueue`; script `roster-tail-always-lost`.
