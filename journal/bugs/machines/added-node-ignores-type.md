# A node that was added lost its type, and so did all when keys were changed

**Found by** an earlier check by a model, which followed the manual.

**How it showed.** A CPU node that was removed and added again got the GPU nodes' range. "Changing all keys" failed at its `init`, which lacked `--cap`.
With that added, the agents took their hardware from a cluster file with no types, and their floors passed two racks' limits.

**Cause.** Only a creation read the cluster file's types. The manual had operators describe the whole machine again to get new keys.

**Fix.** The leader puts the types of the nodes being added into the request, and the request's own flags amend those. To change keys, an operator keeps
the cluster file, and takes only the new token's hash from `init`.

**Tests.** `TestAnAddedNodeHasItsTypesHardware`. `faults/access/change-all-keys.sh` runs the manual's steps.

**Cost.** The types are those of the file that the leading root started with, so an edit needs the roots restarted.
