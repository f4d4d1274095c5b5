# A search missed a job on the nodes that it had left

**Found by** an independent test of the connectors, by a model (`search-misses-a-jobs-earlier-nodes`).

**Cause.** A record named only the last of the run's largest sets of nodes.

**Fix.** From format 7 on, it also names all that it has had, if those are more. `members` in an answer is as it was.

**Cost.** Up to 4,000 bytes more for a job that moves. A month's end does not shorten the list.

**Test.** `TestASearchFindsAJobByEveryNodeThatItHasHad`.
