# The preview of a start left out the job that had those nodes alone

**Found by** an independent test of the clients, by a model (`start-preview-leaves-out-the-host-job`).

**Cause.** A node counted for its foremost job afterwards, and for the sharers that it had before. A job that was alone is no sharer. Nor was a new job that ranks under the old one listed.

**Fix.** A node counts for each job that it has before or afterwards.

**Test.** `TestAPreviewOfAStartNamesTheJobThatHadTheNodesAlone`.
